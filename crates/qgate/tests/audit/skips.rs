//! A chain passes over a revision after an outage, and also after a trial in another hall.

use qgate_cell::DeviceId;
use qgate_chain::{Names, Record};

use crate::guard::layout;
use crate::records::{SECOND, after};
use crate::report::{TAGS, assert_says, between};
use crate::revised::Revised;
use crate::state::set;

#[test]
fn a_skipped_revision_is_no_lapse_if_one_leader_logged_no_other_list() {
    let term = Record::Term { term: 9, time: after(15 * SECOND), leader: "b", seed: Some([1; 32]) };
    let digest = u64::from(DeviceId::new("127.0.0.9:5020", 0).tag_with("kiln")) << 32;
    let (time, names) = (after(20 * SECOND), Names::Changed);
    let renaming = Record::Layout { time, digest, deadline_us: 50_000, names };
    let lapse = "09:00:05 09:00:20 the controllers may have been others";
    for (meanwhile, verdict) in [
        (None, "Guarded throughout."),
        (Some(term.to_body()), lapse),
        (Some(layout(15, 50_000, Names::Changed)), lapse),
    ] {
        let mut chain = Revised::new();
        let renamed = chain.plant.replace("oven", "kiln");
        chain.apply_tags(1, TAGS);
        set(&mut chain.bodies, 5, 40, 1);
        chain.apply(10, &renamed, TAGS);
        chain.bodies.pop();
        chain.bodies.extend(meanwhile.into_iter().chain([renaming.to_body()]));
        chain.apply(20, &renamed, TAGS);
        set(&mut chain.bodies, 30, 40, 1);
        assert_says(&between(&chain.site(), [2, 25]), &[verdict]);
    }
}
