//! How a tag's value is stored in its registers.

use std::fmt;

use qgate_text::sheet::title_words;

use crate::reading::Reading;

/// The most decimals that a scaled value is shown with, beyond the leading zeros of its scale.
const DECIMALS_MAX: usize = 9;

/// The value is the stored number times `scale`, plus `offset`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Encoding {
    pub(crate) kind: Type,
    /// Modbus doesn't say which of two registers holds the high word, and makers differ. For a
    /// string, this is about the two bytes of each register.
    pub(crate) low_word_first: bool,
    pub(crate) scale: f64,
    pub(crate) offset: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Type {
    Bool,
    Uint16,
    Int16,
    Uint32,
    Int32,
    Float32,
    Uint64,
    Int64,
    Float64,
    /// So many characters, two in each register.
    Text(u16),
}

impl Type {
    /// The type that a list calls `name`.
    pub(crate) fn named(name: &str) -> Option<Self> {
        Some(match title_words(name).replace('_', "").as_str() {
            "bool" | "boolean" | "bit" | "coil" => Self::Bool,
            "uint16" | "u16" | "uint" | "ushort" | "word" | "unsigned16" | "int16u" => Self::Uint16,
            "int16" | "i16" | "int" | "short" | "s16" | "sint16" | "signed16" => Self::Int16,
            "uint32" | "u32" | "udint" | "ulong" | "dword" | "unsigned32" | "int32u" => {
                Self::Uint32
            }
            "int32" | "i32" | "dint" | "long" | "s32" | "sint32" | "signed32" => Self::Int32,
            "float32" | "f32" | "real" | "float" => Self::Float32,
            "uint64" | "u64" | "ulint" | "qword" | "lword" | "unsigned64" => Self::Uint64,
            "int64" | "i64" | "lint" | "llong" | "s64" | "sint64" | "signed64" => Self::Int64,
            "float64" | "f64" | "lreal" | "double" => Self::Float64,
            _ => return None,
        })
    }

    pub(crate) fn registers(self) -> u16 {
        match self {
            Self::Bool | Self::Uint16 | Self::Int16 => 1,
            Self::Uint32 | Self::Int32 | Self::Float32 => 2,
            Self::Uint64 | Self::Int64 | Self::Float64 => 4,
            Self::Text(characters) => characters.div_ceil(2),
        }
    }

    /// Whether it is a number of at most two registers.
    pub(crate) fn is_short_number(self) -> bool {
        self.registers() <= 2 && !matches!(self, Self::Text(_))
    }

    /// The number in the first and last register of a short one.
    pub(crate) fn stored(self, [first, last]: [u16; 2], low_word_first: bool) -> f64 {
        let (high, low) = if low_word_first { (last, first) } else { (first, last) };
        self.number(u64::from(high) << 16 | u64::from(low))
    }

    /// The number in as many of the lowest `bits` as it has.
    fn number(self, bits: u64) -> f64 {
        match self {
            Self::Bool | Self::Uint16 => (bits as u16).into(),
            Self::Int16 => (bits as i16).into(),
            Self::Uint32 => (bits as u32).into(),
            Self::Int32 => (bits as i32).into(),
            Self::Float32 => f32::from_bits(bits as u32).into(),
            Self::Uint64 => bits as f64,
            Self::Int64 => bits.cast_signed() as f64,
            Self::Float64 => f64::from_bits(bits),
            Self::Text(_) => unreachable!("a string is no number"),
        }
    }
}

impl Encoding {
    /// The value in all its registers.
    pub(crate) fn read(self, words: &[u16]) -> Reading {
        let join = |bits: u64, &word: &u16| bits << 16 | u64::from(word);
        let bits = match self.low_word_first {
            true => words.iter().rfold(0, join),
            false => words.iter().fold(0, join),
        };
        let bytes = if self.low_word_first { u16::to_le_bytes } else { u16::to_be_bytes };
        match (self.kind, self.is_scaled()) {
            (Type::Text(len), _) => {
                Reading::of_bytes(words.iter().copied().flat_map(bytes).take(len.into()))
            }
            // A float would lose their last digits.
            (Type::Uint64, false) => Reading::Number(bits.to_string()),
            (Type::Int64, false) => Reading::Number(bits.cast_signed().to_string()),
            (kind, _) => self.reading(kind.number(bits)),
        }
    }

    pub(crate) fn is_scaled(self) -> bool {
        (self.scale, self.offset) != (1.0, 0.0)
    }

    pub(crate) fn value(self, stored: f64) -> f64 {
        stored * self.scale + self.offset
    }

    pub(crate) fn reading(self, stored: f64) -> Reading {
        let value = self.value(stored);
        let decimals = decimals(self.scale).max(decimals(self.offset));
        Reading::Number(match self.kind {
            Type::Float32 => format!("{:?}", value as f32),
            Type::Float64 => format!("{value:?}"),
            _ => format!("{value:.decimals$}"),
        })
    }
}

fn decimals(number: f64) -> usize {
    let text = number.abs().to_string();
    let zeros = text.strip_prefix("0.").map_or(0, |it| it.len() - it.trim_start_matches('0').len());
    text.split_once('.').map_or(0, |(_, digits)| digits.len().min(zeros + DECIMALS_MAX))
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Text(characters) => write!(f, "string({characters})"),
            _ => f.write_str(&format!("{self:?}").to_lowercase()),
        }
    }
}

impl fmt::Display for Encoding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.kind.fmt(f)?;
        let end = if self.low_word_first { "low" } else { "high" };
        match self.kind {
            Type::Text(_) => write!(f, " ({end} byte first)")?,
            kind if kind.registers() > 1 => write!(f, " ({end} word first)")?,
            _ => {}
        }
        if self.scale != 1.0 {
            write!(f, " × {}", self.scale)?;
        }
        if self.offset == 0.0 { Ok(()) } else { write!(f, " {:+}", self.offset) }
    }
}
