//! The Debian package, unpacked outside the checkout and run with no more than its unit grants.

use std::fs;
use std::os::unix::fs::chown;
use std::process::Command;

use crate::clients::assert_logged;
use crate::recorder::Recorder;
use crate::rig::{Lan, Rig, eventually, succeeded};
use crate::station::Station;

const NOBODY: u32 = 65534;

#[test]
#[ignore = "needs root, dpkg-dev and systemd-analyze"]
fn the_package_gates_writes_on_port_502_behind_the_fence_without_root() {
    let lan = Lan::new();
    let device = lan.floor.run(|| Recorder::at(Lan::FLOOR));
    let mut rig = Rig::on_lan(lan, device.address);
    rig.plant.cells[0].controllers[0].port = 502;
    chown(rig.folder(), Some(NOBODY), Some(NOBODY)).unwrap();

    let folder = rig.folder().to_owned();
    let run = |program: &str, args: &[&str]| {
        succeeded(Command::new(program).args(args).current_dir(&folder).output().unwrap())
    };
    let build = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/build-deb");
    run("dpkg-deb", &["--extract", run(build, &[".", &rig.program[0]]).trim(), "root"]);
    let unit = "root/lib/systemd/system/qgate@.service";
    for name in ["@", "-boot", "-feed", "-witness", "-archive@"] {
        let unit = format!("root/lib/systemd/system/qgate{name}.service");
        run("systemd-analyze", &["security", "--offline=yes", "--threshold=25", &unit]);
    }

    assert!(
        folder.join("root/lib/systemd/system/sysinit.target.wants/qgate-boot.service").exists()
    );

    let unit = fs::read_to_string(rig.folder().join(unit)).unwrap();
    assert!(unit.contains("\nDefaultDependencies=no\n"), "a node that waits holds up the boot");
    let granted = unit.lines().find_map(|line| line.strip_prefix("AmbientCapabilities=")).unwrap();
    let granted = granted.to_lowercase().replace("cap_", "+").replace(' ', ",");
    let launcher = format!(
        "setpriv --reuid {NOBODY} --regid {NOBODY} --clear-groups --no-new-privs \
         --bounding-set -all,{granted} --inh-caps {granted} --ambient-caps {granted}"
    );
    let program = rig.folder().join("root/usr/bin/qgate").display().to_string();
    rig.program = launcher.split(' ').map(str::to_owned).chain([program]).collect();
    rig.start_all();

    let station = rig.lan().floor.run(|| Station::plain(rig.gate(1, 502), 0));
    station.wait_until_working();
    assert_logged(&rig, 0, &station.finish());
    rig.verify();
    assert!(rig.succeed(&["fence", "status"]).contains(Lan::INTERFACE));

    fs::create_dir(rig.folder().join("shelf")).unwrap();
    let places = [
        ("/usr/bin/", "root/usr/bin/"),
        ("/etc/qgate/", ""),
        ("/var/lib/qgate/%i", &rig.plant.nodes[0].name),
        ("/var/lib/qgate-feed/", ""),
        ("/var/lib/qgate-witness/", ""),
        ("/var/lib/qgate-metrics/", ""),
    ];
    for (name, to, options, made) in [
        ("feed", "feed.jsonl", " --once", "feed.prom"),
        ("witness", "", " --once", "witness.prom"),
        ("archive@", "shelf", "", &format!("shelf/{}", rig.plant.cells[0].name)),
    ] {
        let unit = rig.folder().join(format!("root/lib/systemd/system/qgate-{name}.service"));
        let unit = fs::read_to_string(unit).unwrap().replace("\\\n", "");
        let line = unit.lines().find_map(|line| line.strip_prefix("ExecStart=")).unwrap();
        let line = places.iter().fold(line.to_owned(), |line, (from, to)| line.replace(from, to));
        let line = format!("TO={to}; {line}{options}");
        // An archive gets nothing until the nodes have sealed and signed.
        eventually(&line, || {
            rig.lan().floor.run(|| run("sh", &["-c", &line]));
            rig.folder().join(made).exists().then_some(())
        });
    }
}
