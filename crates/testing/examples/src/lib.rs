//! Recorded examples that freeze the bytes which one version of qgate gives to another.
//!
//! Each line of a file in `recorded/` has some bytes, and what they mean. A test fails if they now
//! mean something else, or if the type has gained a variant that no line shows. `UPDATE_EXPECT=1`
//! writes the file again. After a release, no line's bytes may go or change their meaning.
//!
//! Nobody has to write examples, or could forget one: a search finds them by changing one byte after
//! another, and keeps those that show a new variant.

#![forbid(unsafe_code)]

use std::collections::{BTreeSet, VecDeque};
use std::fmt::Debug;
use std::path::Path;

#[doc(hidden)]
pub use postcard;

/// No enum has more variants.
const TAGS: u8 = 48;
/// No example is longer.
const BYTES_MAX: usize = 1024;

/// A value that some bytes began with.
pub struct Example {
    /// The value, encoded again.
    pub bytes: Vec<u8>,
    /// The value, with the names of its fields and variants.
    pub text: String,
}

/// Each two names that follow each other in a text. A further variant brings a further pair.
type Variants = BTreeSet<(String, String)>;

/// [`freeze`] for a type that goes by postcard.
#[macro_export]
macro_rules! freeze_postcard {
    ($name:literal, $type:ty) => {
        $crate::freeze($name, |bytes| {
            let (value, _) = $crate::postcard::take_from_bytes::<$type>(bytes).ok()?;
            Some($crate::Example::of(&value))
        })
    };
}

/// Compares the examples of this `name` with what `read` makes of them. That takes a value off the
/// front of some bytes, if they begin with one.
pub fn freeze(name: &str, read: impl Fn(&[u8]) -> Option<Example>) {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("recorded/{name}.txt"));
    let recorded = std::fs::read_to_string(&file).unwrap_or_default();
    let recorded = recorded.lines().filter_map(|line| hex::decode(line.split(' ').next()?).ok());
    let mut examples = Vec::from_iter(recorded.filter_map(|bytes| read(&bytes)));
    let mut shown = Variants::from_iter(examples.iter().flat_map(Example::variants));
    for found in search(&read) {
        if add(&mut shown, found.variants()) {
            examples.push(with_distinct_numbers(found, &read));
        }
    }
    assert!(!examples.is_empty(), "no bytes were found that make a {name}");
    let line = |it: &Example| format!("{} {}\n", hex::encode(&it.bytes), it.text);
    expect_test::expect_file![file].assert_eq(&String::from_iter(examples.iter().map(line)));
}

fn search(read: &impl Fn(&[u8]) -> Option<Example>) -> Vec<Example> {
    let (mut found, mut seen) = (Vec::new(), Variants::new());
    let mut queue = VecDeque::from([(vec![0], 0)]);
    while let Some((bytes, first)) = queue.pop_front() {
        for place in first..bytes.len() {
            let mut last = None;
            for tag in 0..TAGS {
                let head = [&bytes[..place], &[tag]].concat();
                let endings = [(&bytes[place + 1..], 0), (&[], 0), (&[], 1)];
                let Some(example) = endings
                    .into_iter()
                    .find_map(|(rest, filler)| read(&[&head, rest, &[filler; BYTES_MAX]].concat()))
                else {
                    continue;
                };
                let variants = example.variants();
                // This byte is a number, and no tag.
                if last.replace(variants.clone()).as_ref() == Some(&variants) {
                    break;
                }
                if add(&mut seen, variants) {
                    queue.push_back((example.bytes.clone(), place + 1));
                    found.push(example);
                }
            }
        }
    }
    found
}

/// Two fields that were both zero could change places unseen.
fn with_distinct_numbers(
    mut example: Example,
    read: &impl Fn(&[u8]) -> Option<Example>,
) -> Example {
    let variants = example.variants();
    for (place, number) in (0..example.bytes.len()).zip((b'#'..=b'@').cycle()) {
        let mut bytes = example.bytes.clone();
        bytes[place] = number;
        let other = read(&bytes).filter(|it| it.bytes == bytes && it.variants() == variants);
        example = other.unwrap_or(example);
    }
    example
}

/// Says whether any of them is new.
fn add(all: &mut Variants, more: Variants) -> bool {
    let count = all.len();
    all.extend(more);
    all.len() > count
}

impl Example {
    /// That of a value which goes by postcard.
    pub fn of(value: &(impl serde::Serialize + Debug)) -> Self {
        Self {
            bytes: postcard::to_stdvec(value).expect("a vector takes any value"),
            text: format!("{value:?}"),
        }
    }

    fn variants(&self) -> Variants {
        let is_name = |word: &&str| {
            word.starts_with(char::is_alphabetic)
                && !word.chars().all(|it| it.is_ascii_hexdigit())
                && !word.contains('\\')
                && !["true", "false"].contains(word)
        };
        let words = self.text.split(|it: char| !it.is_alphanumeric() && !"_\\".contains(it));
        let names = Vec::from_iter([""].into_iter().chain(words.filter(is_name)).chain([""]));
        names.windows(2).map(|pair| (pair[0].into(), pair[1].into())).collect()
    }
}
