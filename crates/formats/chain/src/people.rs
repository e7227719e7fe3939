//! The records that name a person: revisions of the plant, operators' acts, and remarks.
//!
//! A `person` is the name of a token or key, so it may also be a program's. Each text but a
//! record's last has at most 255 bytes.

use serde::{Deserialize, Serialize};

use crate::bytes::{DecodeError, Reader, put_counted};
use crate::fields::{Origin, WallTime, origin, put_head, time};
use crate::kind::{ACT, REMARK, REVISION};
use crate::link::Hash;

/// The cell runs another revision of the plant from this record on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Revision<'a> {
    /// When the cell's leader took it up.
    pub time: WallTime,
    /// Rises with each revision.
    pub number: u64,
    /// The hash of all that its administrator signed.
    pub hash: Hash,
    /// That of the revision before it, or [`Hash::ZERO`].
    pub parent: Hash,
    /// Who signed it.
    pub person: &'a str,
    /// Why, in that person's words.
    pub reason: &'a str,
}

/// What a [`Summary`](crate::Summary) keeps of the newest [`Revision`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RevisionMark {
    /// The revision's number.
    pub number: u64,
    /// The revision's hash.
    pub hash: Hash,
    /// The index of its record.
    pub since: u64,
}

/// An operator's order, as the node that took it heard it. What came of it has records of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Act<'a> {
    /// The node's id for this record.
    pub origin: Origin,
    /// When the order was given.
    pub time: WallTime,
    /// What was ordered.
    pub action: Action,
    /// The name of the node that took the order.
    pub node: &'a str,
    /// Who gave it.
    pub person: &'a str,
    /// The nodes that it names, if any, with commas between them.
    pub subject: &'a str,
    /// Why, in that person's words.
    pub reason: &'a str,
}

/// What an [`Act`] orders. The numbers are part of the record format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// To get out of the stations' way.
    Release = 0,
    /// To end a release.
    Resume = 1,
    /// To go on without a node.
    DeclareLost = 2,
    /// To go on without what lost disks held.
    AcceptLoss = 3,
    /// To move the cell to other nodes.
    Move = 4,
}

/// A note from a person, a screen or a batch server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Remark<'a> {
    /// The node's id for this record.
    pub origin: Origin,
    /// When it arrived.
    pub time: WallTime,
    /// What it does to its lot.
    pub purpose: Purpose,
    /// Whose token it came with.
    pub person: &'a str,
    /// The user for whom a screen or server says that it speaks, if any.
    pub user: &'a str,
    /// The lot that it's about, if any.
    pub lot: &'a str,
    /// The note itself.
    pub text: &'a str,
}

/// What a [`Remark`] does to its lot. It says so itself, since a reader may lack all earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Nothing.
    Comment = 0,
    /// The lot ends here.
    End = 1,
    /// The lot begins here.
    Begin = 2,
}

impl Purpose {
    /// Every purpose, in the order of its number.
    pub const ALL: [Self; 3] = [Self::Comment, Self::End, Self::Begin];
}

impl Action {
    /// Every action, in the order of its number.
    pub const ALL: [Self; 5] =
        [Self::Release, Self::Resume, Self::DeclareLost, Self::AcceptLoss, Self::Move];

    /// The word in logs.
    pub fn name(self) -> &'static str {
        match self {
            Self::Release => "release",
            Self::Resume => "resume",
            Self::DeclareLost => "declare_lost",
            Self::AcceptLoss => "accept_loss",
            Self::Move => "move",
        }
    }
}

impl<'a> Revision<'a> {
    pub(crate) fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(Self {
            time: time(reader)?,
            number: reader.u64()?,
            hash: Hash(reader.array()?),
            parent: Hash(reader.array()?),
            person: reader.name()?,
            reason: reader.text()?,
        })
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        out.push(REVISION);
        out.extend(self.time.0.to_be_bytes());
        out.extend(self.number.to_be_bytes());
        out.extend(self.hash.0);
        out.extend(self.parent.0);
        put_texts(out, [self.person], self.reason);
    }
}

impl<'a> Act<'a> {
    pub(crate) fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(Self {
            origin: origin(reader)?,
            time: time(reader)?,
            action: reader.one_of(&Action::ALL, "action")?,
            node: reader.name()?,
            person: reader.name()?,
            subject: reader.name()?,
            reason: reader.text()?,
        })
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        put_head(out, ACT, self.origin, self.time);
        out.push(self.action as u8);
        put_texts(out, [self.node, self.person, self.subject], self.reason);
    }
}

impl<'a> Remark<'a> {
    pub(crate) fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(Self {
            origin: origin(reader)?,
            time: time(reader)?,
            purpose: reader.one_of(&Purpose::ALL, "purpose")?,
            person: reader.name()?,
            user: reader.name()?,
            lot: reader.name()?,
            text: reader.text()?,
        })
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        put_head(out, REMARK, self.origin, self.time);
        out.push(self.purpose as u8);
        put_texts(out, [self.person, self.user, self.lot], self.text);
    }
}

fn put_texts<const N: usize>(out: &mut Vec<u8>, names: [&str; N], last: &str) {
    names.iter().for_each(|name| put_counted(out, name.as_bytes()));
    out.extend_from_slice(last.as_bytes());
}
