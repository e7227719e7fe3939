//! The form of a revision.

use qgate_config::PlantId;
use qgate_config::revision::{BYTES_MAX, Files, Revision, RevisionError};

fn sign(earlier: &[Revision], path: &str, reason: &str) -> Result<Revision, RevisionError> {
    let mut files = Files::default();
    files.insert(path, *b"\xff\n\nany bytes");
    Revision::sign(PlantId([1; 16]), (earlier, &[]), files, ("ann", &[2; 32].into()), reason)
}

#[test]
fn no_byte_of_a_revision_can_change() {
    let revision = sign(&[], "plant.toml", "say \"why\"").unwrap();
    let whole = zstd::decode_all(revision.packed()).unwrap();
    let unpack = |bytes: &[u8]| Revision::unpack(zstd::encode_all(bytes, 1).unwrap());
    assert_eq!(unpack(&whole).unwrap().files(), revision.files());
    for place in 0..whole.len() {
        let mut altered = whole.clone();
        altered[place] ^= 1;
        assert!(unpack(&altered).is_err() && unpack(&whole[..place]).is_err(), "byte {place}");
    }
}

#[test]
fn a_revision_has_limits() {
    for path in ["../outside", "/outside"] {
        assert!(matches!(sign(&[], path, "why"), Err(RevisionError::Damaged)));
    }
    for reason in ["", " ", "two\nlines", "\x1b[2J", &"x".repeat(501)] {
        assert!(matches!(sign(&[], "a", reason), Err(RevisionError::BadReason)));
    }
    let zeros = zstd::encode_all(&vec![0; 2 * BYTES_MAX][..], 1).unwrap();
    assert!(matches!(Revision::unpack(zeros), Err(RevisionError::TooLarge)));
}

#[test]
fn a_revision_follows_all_that_its_parents_follow_and_no_rival() {
    let first = [sign(&[], "a", "first").unwrap()];
    let [one, other] = ["one", "other"].map(|reason| sign(&first, "a", reason).unwrap());
    let later = sign(std::slice::from_ref(&one), "a", "later").unwrap();
    assert!(later.follows(&first[0].id()) && !later.follows(&other.id()));
    assert!(!one.follows(&one.id()) && !one.follows(&later.id()));
    let joined = sign(&[other.clone(), later], "a", "joined").unwrap();
    assert!(joined.follows(&one.id()) && joined.follows(&other.id()));
    assert_eq!((joined.id().number, joined.parent()), (4, other.id().hash));
}
