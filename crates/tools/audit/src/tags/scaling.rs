//! Works out a row's scale and offset, from whichever columns give them.

use qgate_config::sheet::{Row, title_words};

use super::columns::Columns;

const RANGE: [&str; 4] = ["raw_low", "raw_high", "scaled_low", "scaled_high"];

/// The scale and the offset.
pub(super) fn of(columns: &Columns<'_>, row: &Row) -> Result<(f64, f64), String> {
    let field = |column| columns.field(row, column).map(number).transpose();
    let mut offset = field("offset")?;
    let mut scales = Vec::from_iter(field("scale")?);
    scales.extend(field("divisor")?.map(f64::recip));

    let mode = columns.field(row, "factor").map(title_words);
    match mode.as_deref() {
        None | Some("linear" | "none") => {}
        Some(_) => scales.extend(field("factor")?.map(|it| factor(columns, it)).transpose()?),
    }
    match RANGE.into_iter().map(field).collect::<Result<Vec<_>, _>>()?[..] {
        _ if mode.as_deref() == Some("none") => {}
        [None, None, None, None] if mode.as_deref() != Some("linear") => {}
        [Some(raw_low), Some(raw_high), Some(low), Some(high)] if offset.is_none() => {
            let scale = (high - low) / (raw_high - raw_low);
            scales.push(scale);
            offset = Some(low - raw_low * scale);
        }
        _ => return Err("a range needs its raw and scaled lows and highs, and no offset".into()),
    }

    match scales[..] {
        [] => Ok((1.0, offset.unwrap_or(0.0))),
        [scale] if scale.is_normal() => Ok((scale, offset.unwrap_or(0.0))),
        [_] => Err("a scale of 0 hides every value; leave it empty".into()),
        _ => Err("several columns give a scale; keep one".into()),
    }
}

/// Under a title such as "Gain", 10 multiplies for some makers, and for others divides or is a power
/// of ten. A fraction always multiplies.
fn factor(columns: &Columns<'_>, factor: f64) -> Result<f64, String> {
    (0.0..=1.0).contains(&factor).then_some(factor).ok_or_else(|| {
        let title = columns.title("factor").unwrap_or_default();
        format!(
            "makers differ on what {factor} under {title:?} means; title the column \"multiplier\" \
             or \"divisor\""
        )
    })
}

/// Reads a number with a decimal point or a decimal comma.
fn number(text: &str) -> Result<f64, String> {
    let plain = text.replace(',', ".").replace('\u{2212}', "-");
    if let Some((units, decimals)) = plain.trim_start_matches(['-', '+']).split_once('.')
        && (1..=3).contains(&units.len())
        && !units.starts_with('0')
        && decimals.len() == 3
        && decimals.bytes().all(|byte| byte.is_ascii_digit())
    {
        let cure = format!("write {units}{decimals} or {units}.{decimals}0");
        return Err(format!("{text:?} could have a decimal or a thousands separator; {cure}"));
    }
    let number = plain.parse().ok().filter(|number: &f64| number.is_finite());
    number.ok_or_else(|| format!("{text:?} is not a number such as 0.1"))
}
