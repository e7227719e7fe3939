//! Whatever faults strike, a leader calls a value changed only if somebody changed it at a panel.

use qgate_chain::Record;
use qgate_modbus::Write;
use qgate_sim::{History, watched_seed};
use rayon::prelude::*;

/// How many changes were logged, or the first record that has no change of its own.
fn count_logged(history: &History) -> Result<usize, String> {
    let mut unlogged = history.panel_changes.clone();
    for entry in history.cells.iter().flat_map(|cell| cell.chain()) {
        let Ok(Record::Observed(it)) = Record::decode(&entry.body) else { continue };
        let controller = it.controller.strip_prefix("plc").unwrap().parse().unwrap();
        for place in it.changes().flatten() {
            let change =
                (controller, it.address + place as u16, u16::from_be_bytes(it.seen[place]));
            match unlogged.iter().position(|&it| it == change) {
                Some(place) => _ = unlogged.swap_remove(place),
                None if came_from_a_forgotten_stall(history, change) => {}
                None => return Err(format!("a false alarm: {it:?}")),
            }
        }
    }
    Ok(history.panel_changes.len() - unlogged.len())
}

/// The manual assumes that no stall outlasts `transit_max`. A watch bears one all the same, unless
/// its node has started since, and so may never have seen the write.
fn came_from_a_forgotten_stall(
    history: &History,
    (plc, register, value): (usize, u16, u16),
) -> bool {
    history.deliveries.iter().any(|it| {
        it.controller == plc
            && it.stalled
            && it.arrived - it.sent > history.transit_max
            && history.processes.iter().any(|new| (it.sent..it.arrived).contains(&new.started_at))
            && Write::decode(&it.pdu).and_then(|it| it.left_at(register)) == Some(value.into())
    })
}

#[test]
fn random_faults_raise_no_false_alarm_and_no_second_one() {
    let seeds = std::env::var("SEEDS").map_or(1_000, |it| it.parse().unwrap());
    let run = |seed| {
        let history = watched_seed(seed, false).map_err(|it| it.to_string());
        history.and_then(|it| count_logged(&it)).map_err(|it| format!("seed {seed}: {it}"))
    };
    let runs: Vec<_> = (0..seeds).into_par_iter().map(run).collect();
    assert_eq!(Vec::from_iter(runs.iter().filter_map(|it| it.as_ref().err())), [""; 0]);
    let logged: usize = runs.iter().flatten().sum();
    println!("{logged} changes were logged in {seeds} runs");
    assert!(logged as u64 > seeds / 4, "the watch is blind");
}

#[test]
fn a_record_without_a_change_fails_the_check() {
    let mut runs = (0..100).map(|seed| watched_seed(seed, false).unwrap());
    let mut history = runs.find(|it| count_logged(it).unwrap() > 0).unwrap();
    history.panel_changes.clear();
    assert!(count_logged(&history).is_err());
}
