//! A note for a chain, as a person, a screen or a batch server gives it.

use qgate_chain::{Hash, Origin, Purpose, Record, Remark, WallTime};
use serde::{Deserialize, Serialize};

use crate::error::Error;

const NAME_BYTES_MAX: usize = 128;
const TEXT_BYTES_MAX: usize = 1000;

/// A note that has yet to be logged.
#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NewRemark {
    /// The cell
    #[arg(long, value_name = "NAME")]
    pub cell: String,
    /// The lot that it is about
    #[arg(long, value_name = "ID")]
    pub lot: Option<String>,
    /// Begin the lot, which ends the one before unless that gets an --end
    #[arg(long, requires = "lot", conflicts_with = "end")]
    pub begin: bool,
    /// End the lot
    #[arg(long, requires = "lot")]
    pub end: bool,
    /// The person for whom a screen or a server speaks
    #[arg(long, value_name = "NAME")]
    pub user: Option<String>,
    /// Marks the tries of one note, so that it is logged once however often it is sent
    #[arg(long, value_name = "ID")]
    pub id: Option<String>,
    /// The note, such as the reason for a change
    pub text: String,
}

impl NewRemark {
    /// Refuses one that is empty or too long.
    pub fn check(&self) -> Result<(), Error> {
        let [user, lot, text] = self.texts();
        let problem = if user.len().max(lot.len()) > NAME_BYTES_MAX {
            format!("a lot or a user may have {NAME_BYTES_MAX} bytes at most")
        } else if text.len() > TEXT_BYTES_MAX {
            format!("a note may have {TEXT_BYTES_MAX} bytes at most")
        } else if [user, lot].concat().contains(char::is_control) {
            "a lot or a user may have no control characters".into()
        } else if self.begin && self.end {
            "a note can't both begin and end a lot".into()
        } else if lot.is_empty() && (self.begin || self.end || text.is_empty()) {
            "a note needs a text or a lot, and only a lot can begin or end".into()
        } else {
            return Ok(());
        };
        Err(Error::Refused(problem))
    }

    /// Its record, once it has been [checked](Self::check). `person` is the name of its token.
    pub fn record<'a>(&'a self, origin: Origin, time: WallTime, person: &'a str) -> Record<'a> {
        let [user, lot, text] = self.texts();
        let purpose = match (self.begin, self.end) {
            (true, _) => Purpose::Begin,
            (_, true) => Purpose::End,
            _ => Purpose::Comment,
        };
        let remark = Remark { origin, time, purpose, person, user, lot, text };
        // An id that is used again for other words must not hide those.
        let name = |id: &str| {
            let words =
                Record::Remark(Remark { origin: Origin::named(0), time: WallTime(0), ..remark });
            Origin::named(Hash::ZERO.link(id.as_bytes()).link(&words.to_body()).tag())
        };
        let origin = self.id.as_deref().filter(|id| !id.is_empty()).map_or(origin, name);
        Record::Remark(Remark { origin, ..remark })
    }

    fn texts(&self) -> [&str; 3] {
        let [user, lot] = [&self.user, &self.lot].map(|it| it.as_deref().unwrap_or_default());
        [user, lot, &self.text].map(str::trim)
    }
}
