//! Administrators who grant, replace and revoke at random, from key folders of any age, while halls
//! are dark and nodes are reinstalled. `QGATE_SEEDS=10..50` tries other seeds.

use std::fs;
use std::ops::Range;

use qgate_config::Plant;
use qgate_config::revision::{Revision, Shelf};

use super::{Desk, TWO_HALLS, client};
use crate::office::Office;
use crate::rig::eventually;

const STEPS: usize = 30;
const NODES: usize = 6;
/// Nobody revokes her.
const LAST: &str = "ann";
const PEOPLE: [(&str, &str); 3] = [("bob", "admin"), ("eve", "admin"), ("night", "operator")];
/// The node whose key is stolen.
const ROBBED: usize = 1;

struct World {
    office: Office,
    random: fastrand::Rng,
    up: Range<usize>,
    /// Each with the place among `grants` of the secret with which it signs.
    desks: Vec<(Desk, usize)>,
    grants: Vec<Grant>,
    /// Each name whose secrets a command has ended, with the revision that carried it out.
    ends: Vec<(String, Revision)>,
}

struct Grant {
    name: String,
    /// A token, or the line of a node's public key.
    secret: String,
    revision: Revision,
    /// The place of its signer's grant.
    by: Option<usize>,
}

#[test]
fn what_is_revoked_stays_so_and_all_else_works() {
    let seeds = std::env::var("QGATE_SEEDS").unwrap_or("0..2".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let mut world = World::new(seed);
        for step in 0..STEPS {
            world.disturb();
            world.change(&format!("step{step}"));
            world.check();
        }
        world.join_all();
        world.check();
    }
}

impl World {
    fn new(seed: u64) -> Self {
        let office = Office::start_for(TWO_HALLS, |_| {});
        let people = [(LAST, "admin")].into_iter().chain(PEOPLE);
        let grant =
            |(name, role): (&str, _)| (name.into(), Desk::first().grant(&office, name, role));
        let mut secrets = Vec::from_iter(people.map(grant));
        office.apply("first").succeeds();
        let (random, (desks, grants, ends)) = (fastrand::Rng::with_seed(seed), Default::default());
        let mut world = Self { office, random, up: 0..NODES, desks, grants, ends };
        for name in ["admin", "read", &world.office.name(ROBBED)] {
            secrets.extend(world.secrets_in(&Desk::first(), name));
        }
        world.note_grants(&Desk::first(), None, secrets);
        for name in [LAST, "bob", "eve", "admin"] {
            let grant = world.grants.iter().rposition(|it| it.name == name).unwrap();
            world.add_desk(&Desk::first(), grant);
        }
        world
    }

    fn disturb(&mut self) {
        match self.random.u8(..10) {
            ..4 => self.up = self.random.choice([0..3, 3..6, 0..6, 2..5, 3..4]).unwrap(),
            4 => {
                let node = &mut self.office.rig.cluster.nodes[3 * self.random.usize(..2)];
                node.kill();
                _ = fs::remove_dir_all(&node.data);
            }
            5 => {
                let (desk, grant) = self.random.choice(&self.desks).unwrap().clone();
                self.add_desk(&desk, grant);
            }
            _ => {}
        }
        self.office.run_only(self.up.clone());
    }

    /// Has one administrator make one change, and apply it.
    fn change(&mut self, reason: &str) {
        let place = self.random.usize(..self.desks.len());
        let ((desk, by), node) = (self.desks[place].clone(), self.office.name(ROBBED));
        self.office.shell(&format!("rm -rf before && cp -r {} before", desk.folder));
        let (person, role) = self.random.choice(PEOPLE).unwrap();
        let shared = self.random.choice(["admin", "read"]).unwrap();
        let (revoke, new) = (
            format!("token revoke plant.toml {person}"),
            format!("token new plant.toml {person} --role {role}"),
        );
        let (name, commands) = match self.random.u8(..8) {
            0 => (person, vec![revoke]),
            1 | 2 => (person, vec![revoke, new.clone()]),
            3 | 4 => (shared, vec![format!("key replace-{shared} plant.toml")]),
            5 | 6 if self.grants[by].name == LAST => {
                self.up = 0..NODES;
                self.office.run_only(0..NODES);
                let command = |it| format!("key {it} plant.toml --node {node}");
                (&*node, ["replace", "retire"].map(command).into())
            }
            _ => (person, vec![new.clone()]),
        };
        let ran = Vec::from_iter(commands.iter().map(|words| desk.run(&self.office, words)));
        let options = format!("{reason} {}", if name == node { "--force" } else { "" });
        let applied = ran.iter().all(|it| it.code == 0).then(|| desk.apply(&self.office, &options));
        println!("{:?} up, {} runs {commands:?}: {applied:?}", self.up, desk.folder);

        let running = Vec::from_iter((0..NODES).filter_map(|node| self.revision_on(node)));
        let Some(applied) = applied.filter(|it| it.code < 2) else {
            assert!(running.iter().all(|it| it.heading().reason != reason), "something changed");
            return self.office.shell(&format!("rm -r {0} && mv before {0}", desk.folder));
        };
        let claimed = applied.out.split(" of 6 nodes").next().unwrap().lines().last().unwrap();
        let claimed: usize = claimed.parse().unwrap();
        let own = self.revision_of(&desk).id();
        let takers = running.iter().filter(|it| it.covers(&own)).count();
        assert!(takers >= claimed && (applied.code == 1 || claimed == NODES));

        if commands[0] != new {
            self.ends.push((name.into(), self.revision_of(&desk)));
        }
        let secrets = match commands.last() == Some(&new) {
            true => vec![(name.into(), ran.last().unwrap().out.clone())],
            false => self.secrets_in(&desk, name),
        };
        self.note_grants(&desk, Some(by), secrets);
        let newest = self.grants.len() - 1;
        if name == node {
            self.office.shell(&format!("cp -r {}/keys/* etc/{node}/keys", desk.folder));
            self.office.rig.cluster.nodes[ROBBED].kill();
            self.office.run_only(0..NODES);
        } else if name == "admin" && desk.token.is_empty() {
            self.desks[place].1 = newest;
        } else if role == "admin" && commands.contains(&new) {
            self.add_desk(&desk, newest);
        }
    }

    /// Has the last administrator bring all nodes to one revision, doing only what she is told to.
    fn join_all(&mut self) {
        self.up = 0..NODES;
        self.office.run_only(0..NODES);
        let desk = &self.desks[0].0.clone();
        eventually(|| {
            let ran = desk.apply(&self.office, "joined");
            for name in ["admin", "read"] {
                if ran.err.contains(&format!("run `qgate key replace-{name}")) {
                    desk.run(&self.office, &format!("key replace-{name} plant.toml")).succeeds();
                }
            }
            (ran.code == 0).then_some(()).ok_or(format!("{ran:?}"))
        });
        let joined = self.revision_of(desk).id();
        assert!((0..NODES).all(|node| self.revision_on(node).unwrap().id() == joined));
    }

    /// A node stores a revision a moment before it runs it, and may be fetching one just now.
    fn check(&self) {
        self.up.clone().for_each(|node| eventually(|| self.check_node(node)));
    }

    fn check_node(&self, node: usize) -> Result<(), String> {
        let Some(runs) = self.revision_on(node) else { return Ok(()) };
        let (name, data) = (self.office.name(node), &self.office.rig.cluster.nodes[node].data);
        let plant = Shelf::of(data).plant_in_force(self.office.rig.plant.clone());
        let honoured = client(&plant, &self.grants[0].secret).honoured(&name);
        let honoured = serde_json::to_string(&honoured.map_err(|it| it.to_string())?).unwrap();
        for grant in &self.grants {
            let works = match grant.secret.starts_with("ed25519") {
                true => honoured.contains(&grant.secret),
                // A node that has no other's word says so only of a token that it knows to work.
                false => (client(&plant, &grant.secret).revisions(&name).err())
                    .is_none_or(|it| it.to_string().contains("may have missed a revocation")),
            };
            let has_ended = self
                .ends_of(grant)
                .any(|it| it.follows(&grant.revision.id()) && runs.covers(&it.id()));
            let must_work = runs.covers(&grant.revision.id())
                && !self.ends_of(grant).any(|it| runs.covers(&it.id()))
                && !self.may_be_void(grant);
            if works && has_ended || !works && must_work {
                let (whose, since) = (&grant.name, grant.revision.id());
                return Err(format!(
                    "{name} runs {}; {whose} of {since} works: {works}",
                    runs.id()
                ));
            }
        }
        Ok(())
    }

    /// The revisions that ended the secrets of its name, and that didn't come before it.
    fn ends_of<'a>(&'a self, grant: &'a Grant) -> impl Iterator<Item = &'a Revision> {
        let ends = self.ends.iter().filter(|(name, _)| *name == grant.name).map(|(_, it)| it);
        ends.filter(|it| !grant.revision.covers(&it.id()))
    }

    /// Whether somebody revoked its signer without knowing of it.
    fn may_be_void(&self, grant: &Grant) -> bool {
        grant.by.map(|by| &self.grants[by]).is_some_and(|by| {
            self.may_be_void(by) || self.ends_of(by).any(|it| !it.covers(&grant.revision.id()))
        })
    }

    fn note_grants(&mut self, desk: &Desk, by: Option<usize>, secrets: Vec<(String, String)>) {
        let revision = self.revision_of(desk);
        let grant = |(name, secret)| Grant { name, secret, revision: revision.clone(), by };
        self.grants.extend(secrets.into_iter().map(grant));
    }

    /// The newest secrets that a key folder has for a shared token or a node.
    fn secrets_in(&self, desk: &Desk, name: &str) -> Vec<(String, String)> {
        let keys = self.plant_of(desk).keys;
        let read = |kind| fs::read_to_string(keys.join(format!("{name}.{kind}"))).ok();
        let texts = ["token", "signer", "pub"].into_iter().filter_map(read);
        texts.map(|text| (name.into(), text.lines().last().unwrap().into())).collect()
    }

    /// Gives the holder of a `grant` a copy of another's files.
    fn add_desk(&mut self, from: &Desk, grant: usize) {
        let Grant { name, secret, .. } = &self.grants[grant];
        let (from, folder) = (&from.folder, format!("{name}{}", self.desks.len()));
        self.office.shell(&format!(
            "mkdir {folder} && cp -r {from}/plant.toml {from}/tags.csv {from}/keys {folder}"
        ));
        let token = if name == "admin" { String::new() } else { secret.clone() };
        self.desks.push((Desk { folder, token }, grant));
    }

    fn plant_of(&self, desk: &Desk) -> Plant {
        Plant::load(self.office.folder.join(&desk.folder).join("plant.toml")).unwrap()
    }

    fn revision_of(&self, desk: &Desk) -> Revision {
        Revision::of_key_folder(&self.plant_of(desk)).unwrap().unwrap()
    }

    fn revision_on(&self, node: usize) -> Option<Revision> {
        let shelf = Shelf::of(&self.office.rig.cluster.nodes[node].data);
        shelf.get(shelf.ids().unwrap().pop()?).unwrap()
    }
}
