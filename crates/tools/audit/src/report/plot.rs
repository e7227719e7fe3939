//! Draws one track as steps in SVG.

use std::fmt::Write;

use maud::{Html, html};

use super::Period;

use super::track::{STEPS, Step, Track, step_of};
use crate::guard::Lapse;

const HEIGHT: f64 = 100.0;
/// Keeps the highest and the lowest line clear of the frame.
const MARGIN: f64 = 8.0;

/// The plot of a track that has numbers, with the times of its two `ends` beneath.
pub(super) fn plot(
    title: &str,
    track: &Track<'_>,
    period: &Period,
    openings: &[Lapse],
    ends: &[String; 2],
) -> Html {
    let Some([(low, lowest), (high, highest)]) = &track.extremes else { return html! {} };
    let y = |number: f64| match high - low {
        0.0 => HEIGHT / 2.0,
        range => MARGIN + (high - number) / range * (HEIGHT - 2.0 * MARGIN),
    };
    let mut path = track.opening.map_or(String::new(), |it| format!("M0 {:.1}", y(it)));
    for &Step { at, low, high, last } in &track.steps {
        let start = if path.is_empty() { format!("M{at} {:.1}", y(low)) } else { format!("H{at}") };
        let swing =
            if low < high { format!("V{:.1}V{:.1}", y(low), y(high)) } else { String::new() };
        write!(path, "{start}{swing}V{:.1}", y(last)).expect("a string takes any text");
    }
    let labels = if low < high { vec![highest, lowest] } else { vec![lowest] };
    html! {
        figure {
            figcaption { (title) }
            .scale.flat[low == high] { @for label in labels { span { (track.point.words(label)) } } }
            svg viewBox=(format!("-2 0 {} {HEIGHT}", STEPS + 4)) preserveAspectRatio="none" role="img" aria-label=(title) {
                @for Lapse { times, .. } in openings {
                    @let [from, until] = [times.start, times.end].map(|it| step_of(it, &period.times));
                    rect x=(from) width=(until.saturating_sub(from).max(2)) height=(HEIGHT) {}
                }
                path d={ (path) "H" (STEPS) } {}
            }
            .ends { @for end in ends { span { (end) } } }
        }
    }
}
