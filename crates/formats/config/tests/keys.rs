//! Making, sharing out and replacing keys, and who can then open a link to whom.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use qgate_config::{AccessKeys, KeyError, NodeSecret, Plant, PublicKeys, Role, Tls, keys};
use rustls::Connection;
use tempfile::TempDir;

fn new_plant() -> (Plant, TempDir) {
    let folder = TempDir::new().unwrap();
    let plant = Plant::parse(include_str!("plant.toml"), folder.path().join("plant.toml")).unwrap();
    keys::init(&plant).unwrap();
    (plant, folder)
}

/// Runs a handshake in memory, and returns the server's end.
fn link(client: &Tls, to: &str, server: &Tls) -> Result<Connection, rustls::Error> {
    let mut ends = [Connection::from(client.connect(to)?), server.accept()?.into()];
    while ends.iter().any(|end| end.is_handshaking()) {
        for (from, to) in [(0, 1), (1, 0)] {
            let mut wire = Vec::new();
            while ends[from].wants_write() {
                ends[from].write_tls(&mut wire).unwrap();
            }
            let mut unread = &wire[..];
            while !unread.is_empty() {
                ends[to].read_tls(&mut unread).unwrap();
                ends[to].process_new_packets()?;
            }
        }
    }
    let [client_end, server_end] = ends;
    assert_eq!(client.peer_name(&client_end), Some(to));
    Ok(server_end)
}

#[test]
fn init_makes_only_what_is_missing() {
    let (mut plant, _folder) = new_plant();
    let before = PublicKeys::load(&plant).unwrap();
    for secret in ["a.key", "admin.token", "read.token"] {
        let mode = fs::metadata(plant.keys.join(secret)).unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o600);
    }
    assert!(keys::init(&plant).unwrap().is_empty());

    plant.nodes[2].name = "d".into();
    assert_eq!(keys::init(&plant).unwrap(), ["d.key", "d.pub"].map(|file| plant.keys.join(file)));
    assert_eq!(PublicKeys::load(&plant).unwrap().of("c"), before.of("c"));

    fs::remove_file(plant.keys.join("plant.id")).unwrap();
    assert!(matches!(keys::init(&plant), Err(KeyError::LostPlantId(_))));
}

#[test]
fn a_node_needs_no_secret_but_its_own() {
    let (plant, _folder) = new_plant();
    let tokens = [Role::Admin, Role::Read].map(|role| (role, role.load_token(&plant).unwrap()));
    for secret in ["b.key", "c.key", "admin.token", "read.token"] {
        fs::remove_file(plant.keys.join(secret)).unwrap();
    }
    assert!(keys::init(&plant).unwrap().is_empty());
    Tls::load(&plant, "a").unwrap();
    assert!(matches!(Tls::load(&plant, "b"), Err(KeyError::Missing(_))));

    let access = AccessKeys::load(&plant).unwrap();
    for (role, token) in tokens {
        assert_eq!(access.role_of(&token), Some(role));
    }
    assert_eq!(access.role_of(""), None);
}

#[test]
fn miscopied_keys_are_refused() {
    let (plant, _folder) = new_plant();
    fs::copy(plant.keys.join("b.key"), plant.keys.join("a.key")).unwrap();
    assert!(matches!(NodeSecret::load(&plant, "a"), Err(KeyError::Mismatch(_))));
    fs::copy(plant.keys.join("b.pub"), plant.keys.join("a.pub")).unwrap();
    assert!(matches!(PublicKeys::load(&plant), Err(KeyError::Shared(..))));
    fs::write(plant.keys.join("a.pub"), "").unwrap();
    assert!(matches!(PublicKeys::load(&plant), Err(KeyError::Damaged(_))));
}

#[test]
fn links_open_only_between_the_named_nodes() {
    let (plant, _folder) = new_plant();
    let [a, b, c] = ["a", "b", "c"].map(|node| Tls::load(&plant, node).unwrap());
    assert_eq!(b.peer_name(&link(&a, "b", &b).unwrap()), Some("a"));
    assert!(link(&a, "b", &c).is_err());

    // This node trusts the real b, but b has never heard of its key.
    keys::replace_node_key(&plant, "a").unwrap();
    assert!(link(&Tls::load(&plant, "a").unwrap(), "b", &b).is_err());
}

#[test]
fn a_replaced_key_opens_links_until_it_is_retired() {
    let (plant, _folder) = new_plant();
    let load = |node| Tls::load(&plant, node).unwrap();
    let old_a = load("a");
    let old_key = NodeSecret::load(&plant, "a").unwrap().signing_key().verifying_key();

    keys::replace_node_key(&plant, "a").unwrap();
    let old_link = link(&old_a, "b", &load("b")).unwrap();
    let new_link = link(&load("a"), "b", &load("b")).unwrap();

    keys::retire_node_keys(&plant, "a").unwrap();
    let b = load("b");
    assert_eq!((b.peer_name(&old_link), b.peer_name(&new_link)), (None, Some("a")));
    assert!(link(&old_a, "b", &b).is_err());
    assert!(link(&b, "a", &old_a).is_err());
    assert_eq!(PublicKeys::load(&plant).unwrap().of("a")[0].key, old_key);
}

/// A crash between the two files of a replacement leaves the new public key and the old secret.
#[test]
fn the_only_key_with_a_secret_is_not_retired() {
    let (plant, _folder) = new_plant();
    let old_secret = fs::read(plant.keys.join("a.key")).unwrap();
    keys::replace_node_key(&plant, "a").unwrap();
    fs::write(plant.keys.join("a.key"), old_secret).unwrap();
    assert!(matches!(keys::retire_node_keys(&plant, "a"), Err(KeyError::NotReplaced(_))));
    NodeSecret::load(&plant, "a").unwrap();
}

#[test]
fn key_files_saved_by_an_editor_read_the_same_and_init_finds_a_damaged_id() {
    let (plant, _folder) = new_plant();
    keys::replace_node_key(&plant, "a").unwrap();
    let load = || (PublicKeys::load(&plant).unwrap(), Role::Read.load_token(&plant).unwrap());
    let before = load();
    for path in ["a.pub", "plant.id", "read.token"].map(|file| plant.keys.join(file)) {
        let text = fs::read_to_string(&path).unwrap().replace('\n', "\r\n\r\n");
        fs::write(path, format!("\u{feff}{text}")).unwrap();
    }
    assert_eq!(load(), before);

    fs::write(plant.keys.join("plant.id"), "").unwrap();
    assert!(matches!(keys::init(&plant), Err(KeyError::Damaged(_))));
}
