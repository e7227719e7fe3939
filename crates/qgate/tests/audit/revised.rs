//! A chain whose plant has revisions.

use std::fs;
use std::path::Path;

use qgate_chain::{Hash, Record};
use qgate_config::PlantId;
use qgate_config::revision::{Files, Revision, Shelf};

use crate::records::{SECOND, after};
use crate::report::site_with;
use crate::site::{Bodies, Site, traffic};

pub(crate) struct Revised {
    pub(crate) bodies: Bodies,
    /// The plant file of a new site.
    pub(crate) plant: String,
    revisions: Vec<Revision>,
}

/// The first records of a chain that records its breaks.
pub(crate) fn begun() -> Bodies {
    begun_in(7)
}

pub(crate) fn begun_in(version: u16) -> Bodies {
    let mut bodies = traffic(0);
    bodies[0] = Record::Genesis { version, cell: "paint" }.to_body();
    bodies
}

impl Revised {
    pub(crate) fn new() -> Self {
        let plant = fs::read_to_string(site_with(&begun()).path("plant")).unwrap();
        Self { bodies: begun(), plant, revisions: Vec::new() }
    }

    pub(crate) fn apply_tags(&mut self, second: i64, tags: &str) {
        self.apply(second, &self.plant.clone(), tags);
    }

    pub(crate) fn apply(&mut self, second: i64, plant: &str, tags: &str) {
        let (mut files, key, person) = (Files::default(), [7; 32].into(), "a");
        files.insert("plant.toml", plant.to_owned());
        files.insert("tags.csv", tags.to_owned());
        let earlier = &self.revisions[self.revisions.len().saturating_sub(1)..];
        let signed = Revision::sign(PlantId([0; 16]), (earlier, &[]), files, (person, &key), "why");
        let (id, time) = (signed.as_ref().unwrap().id(), after(second * SECOND));
        let (number, hash, parent) = (id.number, Hash(id.hash), Hash::ZERO);
        let record = qgate_chain::Revision { time, number, hash, parent, person, reason: "" };
        self.bodies.push(Record::Revision(record).to_body());
        self.revisions.push(signed.unwrap());
    }

    pub(crate) fn site(&self) -> Site {
        let site = site_with(&self.bodies);
        self.shelve(&site.path("a"));
        site
    }

    /// Gives a node's folder the revisions.
    pub(crate) fn shelve(&self, folder: &Path) {
        self.revisions.iter().for_each(|it| Shelf::of(folder).keep(it).unwrap());
    }
}
