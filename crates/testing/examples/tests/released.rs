//! `released/` has a copy of the examples for each released level, which `UPDATE_EXPECT` never writes.

use std::fs;
use std::path::Path;

#[test]
fn every_released_example_is_still_recorded() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    let levels = fs::read_dir(root.join("released")).unwrap();
    for file in levels.flat_map(|level| fs::read_dir(level.unwrap().path()).unwrap()) {
        let file = file.unwrap();
        let recorded = fs::read_to_string(root.join("recorded").join(file.file_name())).unwrap();
        for line in fs::read_to_string(file.path()).unwrap().lines() {
            let is_kept = recorded.lines().any(|it| it == line);
            assert!(is_kept, "this has gone, or changed its meaning: {:?}: {line}", file.path());
        }
    }
}
