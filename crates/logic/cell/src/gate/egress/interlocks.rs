//! Has the chain follow the setpoints of interlocks, and gives a device what it needs to judge a start.

use qgate_chain::{Missing, Origin, Outcome, Record, SetpointNews, Summary, Topic};
use qgate_config::Interlocks;
use qgate_consensus::{Consensus, PEERS};

use super::Egress;
use crate::host::Host;

impl Egress {
    /// As the leader, notes which `interlocks` the next write to `controller` comes under, unless the
    /// log says so already.
    #[inline]
    pub(in crate::gate) fn log_interlocks(
        host: &mut Host,
        consensus: &mut Consensus,
        controller: &str,
        interlocks: Option<&Interlocks>,
    ) {
        let (tip, following) =
            (consensus.tip().expect("it leads"), interlocks.map(Interlocks::following));
        if tip.setpoints().following(controller) != following && tip.version() >= 7 {
            let news = following.cloned().map_or(SetpointNews::Unfollowed, SetpointNews::Followed);
            // It can't wait its turn in this process's sequence.
            let (origin, time) = (Origin::named(consensus.log().head().tag()), host.now.wall);
            let (node, text) = (&host.identity.name.clone(), &news.text(controller));
            let topic = Topic::Setpoints;
            consensus.propose_record(host, &Record::Note { origin, time, topic, node, text });
        }
    }

    /// The outcomes that this node knows of the writes that are open in `chain`, by their indexes.
    pub(crate) fn unchained_outcomes(&self, chain: &Summary) -> Vec<(u64, Outcome)> {
        let open = self.outcomes.all().filter(|it| chain.is_open(it.0));
        open.map(|(write, outcome)| (write.index, outcome.owned())).collect()
    }

    /// The setpoints for want of which a start has been refused at this slot, and any that have gone
    /// missing since. There are none once the former have all been written again.
    pub(crate) fn lacking_setpoints(
        &self,
        host: &Host,
        consensus: &Consensus,
        slot: usize,
    ) -> Option<Vec<Missing>> {
        let config = &self.controllers[slot].config;
        let needs = config.interlocks.as_ref()?.all_needs();
        let setpoints = consensus.tip().unwrap_or(consensus.log().applied()).setpoints();
        let refused_at = setpoints.refused_at(&config.name)?;
        let (survey, processes) =
            (setpoints.survey(&config.name, |_| None), processes_in_touch(host, consensus));
        let lacking = needs.among(&survey, survey.missing(u64::MAX, |it| processes.contains(&it)));
        lacking.iter().any(|it| it.since <= refused_at).then_some(lacking)
    }
}

/// The incarnations of this process, and of its peers that it hears.
pub(crate) fn processes_in_touch(host: &Host, consensus: &Consensus) -> Vec<u64> {
    let peers = PEERS.into_iter().filter(|&it| consensus.is_alive(host, it));
    let peers = peers.filter_map(|it| host.link(consensus.peer_id(it)).incarnation());
    peers.chain([host.identity.incarnation]).collect()
}
