//! A witness that was away until the nodes had offloaded what it last saw.

use qgate_audit::witness::{Alarm, Round, Witness};

use crate::nodes::FolderNodes;
use crate::site::{NODES, Site, traffic};

fn round(site: &Site) -> Round {
    let mut witness = Witness::open(&site.path("heads")).unwrap();
    witness.round(site.plant(), &FolderNodes::of(site).remote()).unwrap()
}

#[test]
fn a_head_is_kept_until_it_has_been_compared_which_the_archive_allows() {
    for has_forked in [false, true] {
        let mut bodies = traffic(600_000);
        let mut site = Site::honest(&NODES, &bodies[..100]);
        assert_eq!(round(&site).kept, 3);
        if has_forked {
            bodies[50] = bodies[1].clone();
        }
        let heads = site.sign(&NODES, &bodies);
        NODES.iter().for_each(|node| site.fill(node, &bodies, &heads));
        site.offload("a");
        for node in ["b", "c"] {
            site.qgate(&format!("archive plant {node} --to archive --keep-days 0")).expect(0, "");
        }
        for _ in 0..2 {
            let Round { kept, unseen, .. } = round(&site);
            assert_eq!((kept, unseen.len()), (0, 1));
        }

        site.add_setting(&format!("archive={:?}", site.path("archive")));
        let Round { kept, unseen, alarms, .. } = round(&site);
        assert_eq!(matches!(alarms[..], [Alarm::Forked { len: 100, .. }, ..]), has_forked);
        assert_eq!((kept == 0, unseen), (has_forked, vec![]));
    }
}
