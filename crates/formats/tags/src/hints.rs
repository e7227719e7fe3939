//! The options that settle how a list is read.

use qgate_text::sheet::title_words;

/// What another program's export doesn't say for itself.
#[derive(Debug, Default, clap::Args)]
pub struct Hints {
    /// The controller of the rows that name none
    #[arg(long, value_name = "NAME")]
    pub(crate) controller: Option<String>,
    /// The cell of the rows that name none; by default, every cell
    #[arg(long, value_name = "NAME")]
    pub(crate) cell: Option<String>,
    /// Read a column under another title, as in Gain=divisor. The title # ignores it
    #[arg(long = "column", value_name = "OLD=NEW", value_parser = retitling)]
    pub(crate) titles: Vec<(String, String)>,
    /// Which register of a longer number comes first, in the rows that don't say
    #[arg(long, value_name = "ORDER")]
    pub(crate) word_order: Option<WordOrder>,
    /// What the list calls a register's lowest bit: 0 or 1
    #[arg(long, value_name = "NUMBER", value_parser = clap::value_parser!(u8).range(..=1))]
    pub(crate) lowest_bit: Option<u8>,
    /// Read a type under another name, as in Long=int32
    #[arg(long = "type", value_name = "OLD=NEW", value_parser = retitling)]
    pub(crate) types: Vec<(String, String)>,
    /// What the list's Min and Max are
    #[arg(long, value_name = "KIND")]
    pub(crate) limits: Option<Limits>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Limits {
    /// Values after the scale and the offset, such as 80.0
    Scaled,
    /// Numbers in the registers, such as 800
    Stored,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum WordOrder {
    /// ABCD
    HighFirst,
    /// CDAB, which is the default of a Kepware device
    LowFirst,
}

impl Hints {
    pub(crate) fn new_title(&self, words: &str) -> Option<&String> {
        self.titles.iter().find(|(old, _)| old == words).map(|(_, new)| new)
    }
}

fn retitling(text: &str) -> Result<(String, String), &'static str> {
    let (old, new) = text.rsplit_once('=').ok_or("write it as OLD=NEW")?;
    Ok((title_words(old), new.trim().to_owned()))
}
