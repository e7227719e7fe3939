//! What a line must do before it takes another write. That outlasts the loss of a line or a process.

use qgate_chain::Summary;
use qgate_types::Instant;

use super::Controller;
use crate::dispatch::Demand;

impl Controller {
    /// Has a new line asked for the reads that an earlier one may not have seen answered.
    pub fn handle_new_line(&mut self) {
        self.holds.handle_elected();
        self.has_new_line = true;
    }

    /// The next demand, given the summary of the log.
    pub fn next_demand(&mut self, now: Instant, chain: &Summary) -> Option<Demand> {
        let name = &self.config.name;
        if !chain.is_empty()
            && std::mem::take(&mut self.has_new_line)
            && chain.has_unknown_past(name)
        {
            return Some(Demand::ProbeAny);
        }
        let demand = self.holds.next_demand(now)?;
        let queued_from = self.queue.first_write().map_or(u64::MAX, |it| it.write.index);
        let sent = chain.unread().filter(|it| it.write.index < queued_from);
        match (demand, sent.filter(|it| it.is_for(name)).max_by_key(|it| it.write)) {
            (Demand::Probe { unit }, Some(newest)) if newest.silences => {
                Some(Demand::ProbeListener { unit })
            }
            (demand, _) => Some(demand),
        }
    }
}
