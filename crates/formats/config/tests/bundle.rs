//! What each node's machine is given.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use qgate_config::keys::{self, Bundle, BundleError, Roster};
use qgate_config::{AccessKeys, KeyError, Plant, Tls};
use tempfile::TempDir;

const PLANT: &str = include_str!("plant.toml");

/// Puts a plant file in `folder`, with `settings` at its top.
fn plant_file(folder: &Path, settings: &str) -> (PathBuf, Plant) {
    let path = folder.join("site.toml");
    fs::create_dir_all(folder).unwrap();
    fs::write(&path, format!("{settings}\n{PLANT}")).unwrap();
    (path.clone(), Plant::load(path).unwrap())
}

fn publish_roster(plant: &Plant) {
    Roster::update(plant, |roster| roster.admit(&mut plant.clone(), None).map(drop)).unwrap();
}

/// Loads all that node `a` and `qgate status` need from a bundle.
fn open(bundle: &Path) -> Plant {
    let plant = Plant::load(bundle.join("plant.toml")).unwrap();
    assert!(plant.keys.starts_with(bundle));
    Tls::load(&plant, "a").unwrap();
    Roster::for_node(&plant, "a", &bundle.join("data")).unwrap();
    AccessKeys::load(&plant).unwrap();
    plant
}

#[test]
fn a_bundle_has_all_that_its_node_needs_and_no_other_secret() {
    for keys in ["keys", "../vault"] {
        let folder = TempDir::new().unwrap();
        let (office, bundle) = (folder.path().join("office"), folder.path().join("bundles/a"));
        let (path, plant) = plant_file(&office, &format!("keys = '{keys}'\ntags = 'lists/t.csv'"));
        fs::create_dir(office.join("lists")).unwrap();
        fs::write(plant.tags.as_ref().unwrap(), "tags").unwrap();
        keys::init(&plant).unwrap();
        publish_roster(&plant);
        assert!(Bundle::gather(&path).unwrap().write("a", &bundle).unwrap());

        let copy = open(&bundle);
        assert_eq!(copy.fingerprint(), plant.fingerprint());
        assert_eq!(fs::read(copy.tags.unwrap()).unwrap(), b"tags");
        let mode =
            |name| Some(fs::metadata(copy.keys.join(name)).ok()?.permissions().mode() & 0o777);
        assert_eq!(["a.key", "read.token"].map(mode), [Some(0o600), None]);
        assert_eq!(["b.key", "admin.token", "b.pub"].map(mode), [None, None, Some(0o644)]);
    }
}

#[test]
fn a_node_can_make_a_secret_that_never_leaves_it() {
    let folder = TempDir::new().unwrap();
    let (path, office) = plant_file(&folder.path().join("office"), "");
    keys::init_shared(&office).unwrap();
    publish_roster(&office);
    assert!(matches!(Bundle::gather(&path), Err(BundleError::Key(KeyError::Missing(_)))));
    for node in ["a", "b", "c"] {
        let (_, own) = plant_file(&folder.path().join(node), "");
        let public = keys::make_node_key(&own, node).unwrap();
        fs::copy(public, office.keys.join(format!("{node}.pub"))).unwrap();
    }
    assert!(matches!(keys::make_node_key(&office, "a"), Err(KeyError::Exists(_))));

    let (bundle, machine) = (folder.path().join("bundle"), folder.path().join("a"));
    assert!(!Bundle::gather(&path).unwrap().write("a", &bundle).unwrap());
    fs::copy(machine.join("keys/a.key"), bundle.join("keys/a.key")).unwrap();
    open(&bundle);
}

#[test]
fn a_bundle_is_refused_if_it_would_be_stale_or_overwrite_its_source() {
    let folder = TempDir::new().unwrap();
    let (path, plant) = plant_file(folder.path(), "");
    keys::init(&plant).unwrap();
    publish_roster(&plant);
    assert!(Bundle::gather(&path).unwrap().write("a", folder.path()).is_err());
    Tls::load(&plant, "a").unwrap();

    fs::write(&path, PLANT.replace("10.0.2.2", "10.0.2.3")).unwrap();
    assert!(matches!(Bundle::gather(&path), Err(BundleError::NotInitialised)));
}
