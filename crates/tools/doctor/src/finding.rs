//! The result of a check.

use std::borrow::Borrow;
use std::fmt;
use std::time::Duration;

use crate::Setting;

/// The result of one check.
#[derive(Clone, Debug)]
pub struct Finding {
    /// How it went.
    pub verdict: Verdict,
    /// What was checked.
    pub subject: String,
    /// What was found and, unless it passed, what to do.
    pub detail: String,
    /// The settings that cure it, where they need nobody's judgement.
    pub settings: Vec<Setting>,
    /// Whether it is a problem of the running plant, which lasts until they are applied.
    pub(crate) is_live: bool,
    /// How long a read of its subject took through the gate.
    pub(crate) read_time: Option<Duration>,
}

/// How a check went.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Nothing to do.
    Pass,
    /// The node will work, with little to spare.
    Warn,
    /// The node won't start, or will drop writes.
    Fail,
}

impl Finding {
    pub(crate) fn new(verdict: Verdict, subject: &str, detail: impl ToString) -> Self {
        Self {
            verdict,
            subject: subject.to_owned(),
            detail: detail.to_string(),
            settings: Vec::new(),
            is_live: false,
            read_time: None,
        }
    }

    /// Adds the `lines` that its subject, a controller, needs in the plant file.
    pub(crate) fn advising(mut self, lines: impl IntoIterator<Item = String>) -> Self {
        for line in lines {
            self.detail += if self.settings.is_empty() { ", so set " } else { " and " };
            self.detail += &line;
            self.settings.push(Setting { controller: self.subject.clone(), line });
        }
        self
    }

    /// Judges one step of a write's way by its share of the deadline, which covers several steps.
    pub(crate) fn timed(
        subject: &str,
        step: &str,
        time: Duration,
        deadline: Duration,
        cure: &str,
    ) -> Self {
        let share = time.div_duration_f64(deadline);
        let (ms, percent) = (time.as_secs_f64() * 1e3, share * 100.0);
        let found = format!("{step} {ms:.2} ms, {percent:.0}% of the deadline");
        match share {
            ..0.25 => Self::new(Verdict::Pass, subject, found),
            ..0.9 => Self::new(Verdict::Warn, subject, format!("{found}; {cure}")),
            _ => Self::new(Verdict::Fail, subject, format!("{found}; {cure}")),
        }
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = match self.verdict {
            Verdict::Pass => "ok  ",
            Verdict::Warn => "WARN",
            Verdict::Fail => "FAIL",
        };
        write!(f, "{verdict}  {:<16} {}", self.subject, self.detail)
    }
}

/// The first names of a list, and the number of the others.
pub(crate) fn abridged(names: &[impl Borrow<str>]) -> String {
    match names.split_at_checked(2) {
        Some((first, rest)) if rest.len() > 1 => {
            format!("{} and {} more", first.join(", "), rest.len())
        }
        _ => names.join(", "),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_is_judged_by_its_share_of_the_deadline() {
        let verdicts = [12, 13, 44, 45].map(|ms| {
            let [time, deadline] = [ms, 50].map(Duration::from_millis);
            Finding::timed("disk", "a flush takes", time, deadline, "").verdict
        });
        assert_eq!(verdicts, [Verdict::Pass, Verdict::Warn, Verdict::Warn, Verdict::Fail]);
    }
}
