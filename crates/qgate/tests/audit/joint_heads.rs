//! Heads that share their signatures with those of other cells.

use std::fs;

use serde_json::Value;

use crate::site::{NODES, Output, Site, traffic};

/// A site with a folder, an export and an archive, all under joint heads.
fn jointly_signed() -> Site {
    let (site, bodies) = (Site::new(), traffic(6_000));
    site.fill("a", &bodies, &site.sign_with_others("paint", 20, &NODES, &bodies));
    fs::write(site.path("export"), site.qgate("export plant a --cell paint").expect(0, "").out)
        .unwrap();
    fs::create_dir(site.path("shelf")).unwrap();
    site.qgate("archive plant a --to shelf").expect(0, "");
    site
}

fn catches_every_edit_of_a_path(site: &Site, check: impl Fn() -> Output) {
    let text = fs::read_to_string(site.path("export")).unwrap();
    let (first, records) = text.split_once('\n').unwrap();
    let edits: [fn(&mut Vec<Value>); 4] = [
        Vec::clear,
        |path| _ = path.pop(),
        |path| path.swap(0, 1),
        |path| path[2] = "ab".repeat(32).into(),
    ];
    for edit in edits {
        let mut first: Value = serde_json::from_str(first).unwrap();
        edit(first["heads"][0]["path"].as_array_mut().unwrap());
        fs::write(site.path("export"), format!("{first}\n{records}")).unwrap();
        check().expect(1, "");
    }
}

#[test]
fn they_prove_a_folder_an_export_and_an_archive() {
    let site = jointly_signed();
    for place in ["a", "export", "shelf"] {
        site.qgate(&format!("verify plant {place} --records-only"))
            .expect(0, "all signed by two nodes");
    }
    catches_every_edit_of_a_path(&site, || site.qgate("verify plant export --records-only"));
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn python_checks_them() {
    let site = jointly_signed();
    for place in ["export", "shelf/paint"] {
        site.python(&format!("{place} --records-only --keys keys")).expect(0, "Intact");
    }
    catches_every_edit_of_a_path(&site, || site.python("export --records-only --keys keys"));
}
