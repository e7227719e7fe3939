//! Where a hall's leads go while its links lose packets.

mod hall;

use self::hall::Hall;

/// After each of these seconds, the first node's leads and the changes of leader so far. `lost` gives
/// a link's total by a second.
fn follow<const N: usize>(
    seconds: [u64; N],
    lost: impl Fn(u64, [usize; 2]) -> u64,
) -> [(usize, u64); N] {
    let (mut hall, mut second) = (Hall::new(), 0);
    (0..5).for_each(|_| hall.pass_a_second(|_, _| 0));
    let (_, terms_before) = hall.leads_and_terms();
    seconds.map(|until| {
        while second < until {
            second += 1;
            hall.pass_a_second(|from, to| lost(second, [from, to]));
        }
        let (leads, terms) = hall.leads_and_terms();
        (leads, terms - terms_before)
    })
}

#[test]
fn a_node_with_a_bad_cable_gives_each_lead_away_once_and_has_it_back_a_minute_after_the_cure() {
    // Without its leads, it loses a packet only every half minute.
    let lost = |second: u64| second.min(6) + second.min(90) / 30;
    let moves =
        follow([3, 6, 150, 160], |second, ends| lost(second) * u64::from(ends.contains(&0)));
    assert_eq!(moves, [(14, 0), (0, 14), (0, 14), (14, 28)]);
}

#[test]
fn no_lead_moves_for_one_bad_link_for_a_burst_or_for_loss_everywhere() {
    let one_link = |second, ends: [usize; 2]| second * u64::from(!ends.contains(&2));
    let burst = |second: u64, ends: [usize; 2]| 1000 * second.min(2) * u64::from(ends.contains(&0));
    let everywhere = |second, ends: [usize; 2]| if ends.contains(&0) { second } else { second / 3 };
    assert_eq!(
        [follow([20], one_link), follow([20], burst), follow([20], everywhere)],
        [[(14, 0)]; 3]
    );
}
