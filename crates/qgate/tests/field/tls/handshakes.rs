//! Other programs' handshakes and certificates.

use std::fs;
use std::process::Command;

use super::{CA_FILE, Site, TLS_PORT};
use crate::rig::PLANT_FILE;

#[test]
#[ignore = "needs openssl"]
fn only_a_station_that_asks_gets_its_handshake_in_short_records() {
    let mut site = Site::new();
    site.start();
    let chain = site.authority.node_pem("a") + &site.authority.pem().repeat(2);
    fs::write(site.rig.folder().join("keys/a.tls.pem"), chain).unwrap();
    site.rig.stop(0);
    site.rig.start(0);
    site.rig.wait_until_healthy();
    let longest_record = |options: &str| {
        let trace = greet(&site, &format!("-tls1_2 -msg {options}"));
        let lines = Vec::from_iter(trace.lines());
        let headers = lines
            .windows(2)
            .filter(|it| it[0].starts_with("<<<") && it[0].contains("RecordHeader"));
        headers
            .map(|it| u16::from_str_radix(&it[1].replace(' ', "")[6..], 16).unwrap())
            .max()
            .unwrap()
    };
    assert!(longest_record("") > 900, "the certificates were split");
    assert_eq!(longest_record("-maxfraglen 512"), 512);
}

#[test]
#[ignore = "needs openssl"]
fn status_shows_a_station_whose_hello_is_refused() {
    let mut site = Site::new();
    site.start();
    greet(&site, "-servername gate.example:802");
    site.await_status("its handshake failed");
}

#[test]
#[ignore = "needs openssl"]
fn a_certificate_that_would_stop_its_node_is_refused_beforehand() {
    let site = Site::new();
    fs::write(site.rig.folder().join(CA_FILE), site.authority.pem()).unwrap();
    site.rig.init();
    let request = "openssl req -new -newkey rsa:2048 -noenc -subj /CN=a -keyout a.key";
    shell(
        &site,
        &format!(
            "{request} >a.csr; openssl x509 -req -in a.csr -key a.key | cat a.key - >keys/a.tls.pem"
        ),
    );
    for command in [&["init", PLANT_FILE, "--check"][..], &["bundle", PLANT_FILE, "--to", "out"]] {
        let said = String::from_utf8(site.rig.qgate(command).stderr).unwrap();
        assert!(said.contains("a.tls.pem") && said.contains("version 3"), "{said}");
    }
}

fn greet(site: &Site, options: &str) -> String {
    shell(site, &format!("openssl s_client -connect {} {options}", site.rig.gate(0, TLS_PORT)))
}

fn shell(site: &Site, script: &str) -> String {
    let done = Command::new("sh").args(["-c", script]).current_dir(site.rig.folder()).output();
    String::from_utf8(done.unwrap().stdout).unwrap()
}
