use std::collections::VecDeque;

use super::*;
use crate::backlog::STATION_TIMEOUT;

const START_MS: u64 = 1000;
/// A station gives this time to a segment that the kernel counts, and then discards.
const OUTDATED: Instant = Instant::NEVER;

fn at(ms: u64) -> Instant {
    Instant(ms * 1_000_000)
}

/// Runs until `end_ms`. The station changes the stream each millisecond, given how many probes it
/// has been sent since. Returns the proof, and how many probes it took.
fn run(end_ms: u64, mut station: impl FnMut(u64, u32, &mut Stream, &mut Age)) -> (Age, u32) {
    let mut age = Age::new(at(START_MS), Duration::ZERO, STATION_TIMEOUT);
    let (mut stream, mut look_at, mut probes, mut new) = (Stream::default(), age.due_at(), 0, 0);
    for ms in START_MS..end_ms {
        let (counts, heard_at) = ((stream.bare_segments, stream.acknowledged), stream.heard_at);
        station(ms, std::mem::take(&mut new), &mut stream, &mut age);
        if stream.heard_at == OUTDATED {
            stream.heard_at = heard_at;
        } else if ms == START_MS || counts != (stream.bare_segments, stream.acknowledged) {
            stream.heard_at = at(ms);
        }
        if at(ms) >= look_at {
            let step = age.look(at(ms), stream, || true);
            (look_at, new) = (step.look_at, step.probes.into());
            probes += new;
        }
    }
    (age, probes)
}

#[test]
fn the_first_repeat_of_a_lost_write_runs_and_none_past_the_limit() {
    for lost_at in 2000..2200 {
        let (age, _) = run(lost_at + 400, |ms, probes, stream, _| {
            stream.bare_segments += probes;
            stream.announced = if probes > 0 && ms >= lost_at { 12 } else { stream.announced };
        });
        assert!(at(lost_at + 215) < age.doubt_at() && age.doubt_at() <= at(lost_at + 400));
    }
}

/// Bug 2283.
#[test]
fn no_round_trip_lets_a_write_leave_after_its_station_s_timeout() {
    let ms = Duration::from_millis;
    for (timeout, deadline) in [(300, 50), (500, 50), (500, 80), (1000, 50), (3000, 500)] {
        for round_trip in (0..2500).step_by(10) {
            let mut age = Age::new(at(START_MS), ms(round_trip), STATION_TIMEOUT);
            age.set_patience(ms(timeout), ms(deadline));
            assert!(age.doubt_at() + ms(deadline) <= at(START_MS + timeout), "{round_trip}");
        }
    }
}

/// Bug 2222.
#[test]
fn a_duplicate_of_an_old_acknowledgement_hides_no_stall() {
    for stalled_at in 2000..2200 {
        let (age, _) = run(stalled_at + 550, |ms, probes, stream, _| {
            let is_duplicated = ms == stalled_at + 200;
            stream.bare_segments += if ms < stalled_at { probes } else { is_duplicated.into() };
            if is_duplicated {
                stream.heard_at = OUTDATED;
            }
        });
        assert!(age.doubt_at() <= at(stalled_at + 400), "the stall is hidden");
    }
}

#[test]
fn lost_probes_are_made_up_for() {
    let mut count = 0;
    let (_, probes) = run(11_000, |ms, probes, stream, age| {
        count += probes;
        stream.bare_segments += probes * u32::from(count % 5 > 1);
        assert!(at(ms) < age.doubt_at());
    });
    assert!(probes < 150, "{probes}");
}

#[test]
fn a_cut_is_soon_over() {
    for healed_at in (2000..4500).step_by(37) {
        let (_, probes) = run(11_000, |ms, probes, stream, age| {
            stream.bare_segments += probes * u32::from(!(2000..healed_at).contains(&ms));
            assert!(ms < healed_at + 400 || at(ms) < age.doubt_at(), "{healed_at} {ms}");
        });
        assert!(probes < 200, "{probes}");
    }
}

#[test]
fn a_queue_is_never_proved_shorter_than_it_is() {
    for slowness in [1, 2, 6, 20, 50] {
        let mut answers = VecDeque::new();
        run(START_MS + 4000 * slowness, |ms, probes, stream, age| {
            answers.extend((probes > 0).then_some(ms + (ms - START_MS) / slowness));
            while answers.pop_front_if(|it| *it <= ms).is_some() {
                stream.bare_segments += 1;
            }
            // A byte that comes now was sent then.
            let sent = START_MS + (ms - START_MS) * slowness / (slowness + 1);
            assert!(age.clear_at() <= at(sent + 1), "{slowness} {ms}");
        });
    }
}

/// From 2 s on, the station's answers take `delay_ms`. `is_other` says when something else draws one.
fn assert_dates_hold(delay_ms: u64, mut is_other: impl FnMut(u64, &Stream, &mut Age) -> bool) {
    let (mut answers, mut newest) = (VecDeque::new(), START_MS);
    run(8000, |ms, probes, stream, age| {
        assert!(age.clear_at() <= at(newest), "{delay_ms} {ms}");
        let count = probes + u32::from(is_other(ms, stream, age));
        answers.extend((0..count).map(|_| ms));
        let has_come = |it: &mut u64| *it < 2000 || *it + delay_ms <= ms;
        while let Some(sent) = answers.pop_front_if(has_come) {
            (stream.bare_segments, newest) = (stream.bare_segments + 1, sent);
        }
    });
}

/// Bug 2281.
#[test]
fn the_answer_to_an_extra_probe_dates_nothing_later() {
    for delay_ms in (50..400).step_by(30) {
        assert_dates_hold(delay_ms, |ms, stream, age| {
            (ms % 700 == 0).then(|| age.handle_extra_probe(at(ms), stream.sent)).is_some()
        });
    }
}

/// Bug 2281.
#[test]
fn nor_does_it_if_the_queue_has_begun_since_the_last_answer() {
    for extra_at in (2000..2200).step_by(10) {
        assert_dates_hold(300, |ms, stream, age| {
            (ms == extra_at).then(|| age.handle_extra_probe(at(ms), stream.sent)).is_some()
        });
    }
}

/// Bug 2281.
#[test]
fn nor_does_the_answer_to_a_keepalive() {
    let mut age = Age::new(at(START_MS), Duration::ZERO, Duration::from_secs(3));
    let mut stream = Stream { heard_at: at(START_MS), ..Stream::default() };
    // It has had no probes of its own, so a keepalive has left at 2 s.
    assert!(age.look(at(2500), stream, || true).probes);
    (stream.bare_segments, stream.heard_at) = (1, at(2510));
    age.look(at(2510), stream, || true);
    assert!(age.clear_at() <= at(2000));
}

#[test]
fn a_station_that_polls_needs_no_probe() {
    let (_, probes) = run(11_000, |ms, _, stream, age| {
        if ms % 50 == 0 {
            age.handle_read(at(ms), stream.sent);
            (stream.acknowledged, stream.sent) = (stream.sent, stream.sent + 11);
        }
        assert!(at(ms) < age.doubt_at());
    });
    assert_eq!(probes, 0);
}

#[test]
fn bytes_that_lay_unread_through_a_renewal_keep_their_own_date() {
    let mut came = None;
    run(3000, |ms, probes, stream, age| {
        stream.bare_segments += probes;
        if probes > 0 {
            came = Some((at(ms), age.clear_at()));
        }
        assert!(came.is_none_or(|(came, clear_at)| age.earliest_sending(came) == clear_at));
    });
    assert!(came.is_some());
}

const SEGMENT: u32 = 1448;

/// From 2 s on, `sends` says how many bytes come in each millisecond. Probes are answered at once.
/// Returns how old the proof has been at most.
fn oldest_proof(mut sends: impl FnMut(u64, &mut Stream) -> u32) -> u64 {
    let mut oldest = Duration::ZERO;
    run(4000, |ms, probes, stream, age| {
        (stream.segment_size, stream.bare_segments) = (SEGMENT, stream.bare_segments + probes);
        if ms >= 2000 {
            stream.received += sends(ms, stream);
            (stream.expected, stream.announced) = (stream.received, stream.received);
        }
        oldest = oldest.max(at(ms).since(age.clear_at()));
    });
    oldest.as_millis() as u64
}

/// Bug 4015.
#[test]
fn a_stream_of_full_segments_proves_nothing_and_any_other_pipeline_does() {
    assert!(oldest_proof(|_, _| SEGMENT) >= 1990);
    for bytes in [12, 259, 1400, 5000, 50_000] {
        assert!(oldest_proof(|_, _| bytes) < 200, "{bytes}");
    }
    assert!(oldest_proof(|ms, _| SEGMENT * u32::from(ms % 7 == 0)) < 220, "it has quiet rounds");
}

/// Bug 4390.
#[test]
fn equal_batches_pass_for_full_segments_only_if_they_cut_frames() {
    let oldest = |cuts_frames| {
        oldest_proof(|_, stream| {
            let window = Window { cuts_frames, ..stream.window };
            stream.segment_size = window.full_segment(SEGMENT, 1295);
            1295
        })
    };
    assert!(oldest(false) < 200 && oldest(true) >= 1990);
}

/// Bug 4015.
#[test]
fn nothing_is_proved_while_the_node_s_window_may_be_closed() {
    let unread = |_, stream: &mut Stream| {
        stream.window.unread_since = Some(at(2000));
        0
    };
    let reopening = |ms, stream: &mut Stream| {
        stream.window.closed_until = at(ms);
        100
    };
    assert!(oldest_proof(unread) >= 1990 && oldest_proof(reopening) >= 1990);
}

/// Bug 4015. The station's uplink takes 300 ms from 2 s on. Its write waits behind a poll, by Nagle's
/// rule, until the node has acknowledged that.
#[test]
fn a_write_behind_an_unacknowledged_poll_is_as_old_as_that() {
    for polled_at in (2400..2800).step_by(10) {
        let mut answers = VecDeque::new();
        let (age, _) = run(polled_at + 600, |ms, probes, stream, age| {
            answers.extend((probes > 0).then_some(if ms < 2000 { ms } else { ms + 300 }));
            if ms == polled_at + 300 {
                (stream.expected, stream.announced, stream.received) = (12, 12, 12);
                age.handle_read(at(ms), 0);
            }
            while answers.pop_front_if(|it| *it <= ms).is_some() {
                stream.bare_segments += 1;
            }
        });
        assert!(age.clear_at() <= at(polled_at), "{polled_at}");
    }
}

/// Bug 4037.
#[test]
fn a_proof_leaves_a_near_station_three_fifths_of_its_timeout() {
    for round_trip in (0..=50).step_by(5) {
        let mut answers = VecDeque::new();
        run(6000, |ms, probes, stream, age| {
            if ms == START_MS {
                age.restart(at(ms), Duration::from_millis(round_trip));
            }
            answers.extend((probes > 0).then_some(ms + round_trip.max(1) - 1));
            stream.bare_segments += u32::from(answers.pop_front_if(|it| *it <= ms).is_some());
            assert!(ms < 2000 || at(ms - 190) <= age.clear_at(), "{round_trip} {ms}");
        });
    }
}
