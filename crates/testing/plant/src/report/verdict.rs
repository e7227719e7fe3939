//! The end of the printed report: what was broken, and what the run could not have broken.

use std::fmt::{self, Formatter};

use super::Report;
use crate::check::Rule;

impl Report {
    pub(super) fn write_verdict(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.write_findings(f)?;
        self.write_gaps(f)?;
        write!(f, "Verdict      ")?;
        if !self.is_complete() {
            write!(f, "only {} of {} cells checked; ", self.cells.len(), self.spec.shape.cells)?;
        }
        f.write_str(if !self.is_clean() {
            "NOT CLEAN"
        } else if !self.sent_any() {
            "nothing found"
        } else if self.counts.cells_with_logs < self.cells.len() as u64 {
            "clean as far as it shows without the logs"
        } else if !self.tested_p5() {
            "clean: P1 to P4 held, and every outcome and answer is true; P5 not tested"
        } else {
            "clean: P1 to P5 held, and every outcome and answer is true"
        })
    }

    fn write_findings(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (rule, finding) in &self.findings {
            writeln!(f, "BROKEN       {rule} ({} times)", finding.count)?;
            finding.examples.iter().try_for_each(|example| writeln!(f, "{:15}{example}", ""))?;
        }
        if self.findings.contains_key(&Rule::Late) && self.counts.cells_with_logs > 0 {
            write!(f, "{}", self.late)?;
        }
        Ok(())
    }

    fn write_gaps(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if let copies @ 1.. = self.counts.logs_out_of_reach {
            writeln!(
                f,
                "Not checked  {copies} copies of logs, on hosts that a fault left out of reach"
            )?;
        }
        if self.cells.is_empty() || self.tested_p5() {
            Ok(())
        } else if self.sent_any() {
            writeln!(f, "Not tested   P5: no write met a fault that is known to leave no quorum")
        } else {
            writeln!(f, "Not tested   P1 to P5: no write was sent")
        }
    }

    fn sent_any(&self) -> bool {
        self.counts.scheduled > self.counts.unsent
    }

    fn tested_p5(&self) -> bool {
        self.counts.sent_without_quorum > 0 || self.findings.contains_key(&Rule::NoQuorum)
    }
}
