//! A station's connection outlives the node that held its floating address.

use std::io;
use std::net::TcpStream;
use std::thread::sleep;
use std::time::Duration;

use qgate_config::OnFailover;
use rustix::process::Signal;

use crate::addresses::{FLOATING, GATE, addressed, holder};
use crate::recorder::{Recorder, receive, send};
use crate::rig::{Lan, Rig, eventually, take_priority};
use crate::station::{connect, write_pdu};

/// On a busy machine an heir may come too late, and must then reset. So each fault is repeated
/// until connections have outlived it this much more often than not,
const LEAD: i32 = 3;
/// within so many tries. An heir that keeps one connection in four would pass in one run of 27.
const TRIES: usize = 30;

type Action = fn(&mut Rig, usize);

#[test]
#[ignore = "needs root"]
fn a_connection_goes_on_at_the_heir_of_a_killed_or_paused_holder() {
    take_priority();
    let lan = Lan::new();
    let device = lan.floor.run(|| Recorder::at(Lan::FLOOR));
    let mut rig = addressed(lan, device.address);
    rig.plant.on_failover = OnFailover::Keep;
    rig.plant.deadline = Duration::from_millis(200);
    rig.plant.cells[0].controllers[0].deadline = Some(Duration::from_secs(1));
    rig.plant.cells[0].controllers[0].station_timeout = Some(Duration::from_secs(10));
    rig.start_all();

    let faults: [(Action, Action); 2] = [
        (Rig::kill, Rig::start),
        (|rig, node| rig.pause(node), |rig, node| rig.signal(node, Signal::CONT)),
    ];
    let (mut values, mut confirmed) = (1.., Vec::new());
    let mut write = |stream: &mut TcpStream| -> io::Result<()> {
        let value = values.next().unwrap();
        let request = (value, 1, write_pdu(0, value));
        send(stream, &request)?;
        assert_eq!(receive(stream)?, request);
        confirmed.push(request.2);
        Ok(())
    };
    for (inflict, mend) in faults {
        let mut outlives = || -> io::Result<()> {
            rig.wait_until_healthy();
            let (node, mut stream) =
                (holder(&rig, FLOATING), rig.lan().floor.run(|| connect(GATE)));
            stream.set_read_timeout(Some(Duration::from_secs(3)))?;
            write(&mut stream)?;

            // Its notes begin at its first sweep.
            sleep(Duration::from_millis(300));
            write(&mut stream)?;
            inflict(&mut rig, node);
            // The write goes to the lost node, and only its heir can answer.
            let meanwhile = write(&mut stream);
            mend(&mut rig, node);
            rig.wait_until_healthy();
            meanwhile.and_then(|()| write(&mut stream))
        };
        let mut lead = 0;
        let is_kept = (0..TRIES).any(|_| {
            lead += outlives().inspect_err(|it| println!("{it}")).map_or(-1, |()| 1);
            lead == LEAD
        });
        assert!(is_kept, "{} of {TRIES} connections were reset", (TRIES as i32 - lead) / 2);
    }

    let runs = Vec::from_iter(device.received().into_iter().map(|it| it.2).filter(|it| it[0] == 6));
    assert!(runs.is_sorted_by(|one, next| one < next), "a write ran twice: {runs:?}");
    assert!(
        confirmed.iter().all(|it| runs.contains(it)),
        "{confirmed:?} were confirmed, and {runs:?} ran"
    );
    eventually("each run is logged", || {
        let logged = rig.writes(0).into_iter().filter(|it| it["outcome"] != "dropped");
        (logged.count() >= runs.len()).then_some(())
    });
    rig.verify();
}
