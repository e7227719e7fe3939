//! A revocation holds, or its file is refused.

use std::fs;
use std::net::UdpSocket;

use rustls::AlertDescription::CertificateRevoked;
use rustls::pki_types::CertificateRevocationListDer;
use rustls::pki_types::pem::PemObject;

use super::authority::{Authority, Client, certificate};
use super::{CA_FILE, Site, await_service, write};
use crate::rig::{PLANT_FILE, PORT};

#[test]
fn a_list_that_would_be_passed_over_is_refused() {
    let Site { rig, authority, .. } = Site::new();
    fs::write(rig.folder().join(PLANT_FILE), rig.plant.to_toml()).unwrap();
    let list = authority.revocation_pem("stolen");
    let der = CertificateRevocationListDer::from_pem_slice(list.as_bytes()).unwrap();
    let body = Vec::from_iter(list.lines().filter(|it| !it.starts_with('-'))).join("\n");
    for (addition, words) in [
        (der.to_vec(), "openssl crl -inform der"),
        (list.encode_utf16().flat_map(u16::to_le_bytes).collect(), "not text in UTF-8"),
        (list.replace("X509 CRL", "PKCS7").into(), "BEGIN PKCS7"),
        (list.replace("-----BEGIN", "\u{2014}BEGIN").into(), "belongs to no whole"),
        (body.into(), "belongs to no whole"),
        (include_bytes!("rsa-1024.pem").into(), "CN=short has a key that no node can check"),
        (Authority::new("plant").revocation_pem("stolen").into(), "fits no certificate"),
        (
            format!(
                "subject=CN = BACKEND CA\n# Renewed for FRONT-END USE, to BEGIN in May\n{list}"
            )
            .into(),
            "is sound",
        ),
    ] {
        fs::write(rig.folder().join(CA_FILE), [authority.pem().into(), addition].concat()).unwrap();
        let done = rig.qgate(&["init", PLANT_FILE]);
        let said = String::from_utf8([done.stdout, done.stderr].concat()).unwrap();
        assert!(said.contains(words), "{words}: {said}");
        assert_eq!(done.status.success(), words == "is sound");
    }
}

#[test]
fn a_list_revokes_for_the_key_that_signed_it_whatever_its_name() {
    let mut site = Site::new();
    site.start();
    let (own, successor, issuer) =
        (&site.authority, Authority::new("plant"), site.authority.issuer());
    let parts = [
        own.pem() + &successor.pem() + &issuer.pem(),
        own.revocation_pem("old"),
        own.recoded("plant").revocation_pem("stolen"),
        issuer.revocation_pem("lost"),
    ];
    fs::write(site.rig.folder().join(CA_FILE), parts.concat()).unwrap();
    site.apply();
    for (signer, name) in [(own, "old"), (own, "stolen"), (&issuer, "lost")] {
        assert_eq!(client(&site, signer, name).alert_for(&write(2)), CertificateRevoked);
    }
    for (signer, name) in [(own, "lost"), (&successor, "stolen"), (&issuer, "old")] {
        await_service(&mut client(&site, signer, name));
    }

    fs::write(site.rig.folder().join(CA_FILE), parts.concat() + &own.revocation_pem("issuer"))
        .unwrap();
    site.apply();
    assert_eq!(client(&site, &issuer, "old").alert_for(&write(3)), CertificateRevoked);
    assert_eq!(site.values(), [0; 0]);
}

#[test]
fn an_older_file_gives_no_certificate_back() {
    let mut site = Site::new();
    site.start();
    let (own, file) = (&site.authority, site.rig.folder().join(CA_FILE));
    fs::write(&file, own.pem() + &own.revocation_pem("stolen")).unwrap();
    site.apply();
    for list in [String::new(), own.revocation_pem("old")] {
        fs::write(&file, own.pem() + &list).unwrap();
        let done = site.rig.qgate(&["apply", PLANT_FILE, "--reason", "an old file", "--force"]);
        let said = String::from_utf8(done.stderr).unwrap();
        assert!(
            said.contains("no longer revokes the certificate 73746F6C656E"),
            "apply said: {said}"
        );
        assert_eq!(client(&site, own, "stolen").alert_for(&write(2)), CertificateRevoked);
    }
    fs::write(&file, Authority::new("plant").pem()).unwrap();
    site.apply();
}

#[test]
fn a_node_that_cannot_run_a_revocation_answers_no_poll_of_that_certificate() {
    let mut site = Site::new();
    site.start();
    site.apply();
    let mut stolen = client(&site, &site.authority, "stolen");
    await_service(&mut stolen);
    let _occupant = UdpSocket::bind(site.rig.gate(site.node, PORT)).unwrap();
    site.rig.plant.cells[0].controllers[0].udp_stations = Some(true);
    let own = &site.authority;
    fs::write(site.rig.folder().join(CA_FILE), own.pem() + &own.revocation_pem("stolen")).unwrap();
    site.rig.init();
    site.rig.qgate(&["apply", PLANT_FILE, "--reason", "a theft", "--force"]);
    await_service(&mut client(&site, own, "kept"));
    let answer = stolen.exchange(&(7, 1, vec![3, 0, 50, 0, 1]));
    assert!(answer.is_err(), "the poll is answered");
}

#[test]
fn an_authority_that_comes_back_brings_no_revoked_certificate_along() {
    let mut site = Site::new();
    site.start();
    let (own, file) = (&site.authority, site.rig.folder().join(CA_FILE));
    let revoking = own.pem() + &own.revocation_pem("stolen");
    for text in [revoking.clone(), Authority::new("other").pem()] {
        fs::write(&file, text).unwrap();
        site.apply();
    }
    fs::write(&file, own.pem()).unwrap();
    let done = site.rig.qgate(&["apply", PLANT_FILE, "--reason", "going back"]);
    assert!(String::from_utf8_lossy(&done.stderr).contains("no longer revokes"), "{done:?}");
    fs::write(&file, revoking).unwrap();
    site.apply();
}

#[test]
fn a_nodes_own_certificate_is_no_stations() {
    let mut site = Site::new();
    site.start();
    let named = |host: &str, role| {
        let mut params = certificate("b", role);
        params.subject_alt_names = vec![rcgen::SanType::IpAddress(host.parse().unwrap())];
        site.connect(&site.authority.station(params)).exchange(&write(2))
    };
    let node = &site.rig.plant.nodes[1].host;
    assert!(named(node, None).is_err());
    assert!(named("10.0.9.9", None).is_ok() && named(node, Some("guest")).is_ok());
}

fn client(site: &Site, signer: &Authority, name: &str) -> Client {
    site.connect(&site.authority.station_of(Some((signer, certificate(name, Some("operator"))))))
}
