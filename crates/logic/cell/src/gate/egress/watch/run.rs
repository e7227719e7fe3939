//! Gathers what one answer shows at watched addresses into records.

use qgate_chain::{BODY_BYTES_MAX, Observed, Origin, Record, WallTime};
use qgate_modbus::{Span, Table};

/// The addresses in one record. Each takes four bytes, and one poll can show 2,000 coils.
const RUN_MAX: usize = BODY_BYTES_MAX / 8;

/// What one answer shows at an address that no write is changing.
pub(super) struct Sighting {
    pub(super) at: (Table, u16),
    pub(super) seen: u16,
    /// This is `seen` too, unless nothing explains that.
    pub(super) expected: u16,
    /// When it last held what the chain gives, unless it still does.
    pub(super) since: Option<WallTime>,
    /// It calls for a record.
    pub(super) is_due: bool,
}

/// The neighbouring addresses of one record.
pub(super) struct Run {
    pub(super) span: Span,
    /// When they all last held what the chain gives, unless they still do.
    pub(super) since: Option<WallTime>,
    pub(super) expected: Vec<[u8; 2]>,
    pub(super) seen: Vec<[u8; 2]>,
}

impl Run {
    /// Each row of neighbours in which one calls for a record.
    pub(super) fn all(sightings: &[Sighting]) -> impl Iterator<Item = Self> {
        let rows = sightings.chunk_by(|one, next| one.at.1.checked_add(1) == Some(next.at.1));
        let rows = rows.flat_map(|row| row.chunks(RUN_MAX));
        rows.filter(|row| row.iter().any(|it| it.is_due)).map(|row| {
            let ((table, start), since) = (row[0].at, row.iter().filter_map(|it| it.since).min());
            let words = row.iter().map(|it| (it.expected.to_be_bytes(), it.seen.to_be_bytes()));
            let (span, (expected, seen)) =
                (Span::new(table, start, row.len() as u16), words.unzip());
            Self { span, since, expected, seen }
        })
    }

    /// Whether it has a value that nothing in the log explains.
    pub(super) fn has_changes(&self) -> bool {
        self.expected != self.seen
    }

    pub(super) fn record<'a>(
        &'a self,
        origin: Origin,
        time: WallTime,
        (controller, unit): (&'a str, u8),
    ) -> Record<'a> {
        Record::Observed(Observed {
            origin,
            time,
            since: self.since.map_or(time, |it| it.min(time)),
            controller,
            unit,
            are_coils: self.span.table == Table::Coils,
            address: self.span.start,
            expected: &self.expected,
            seen: &self.seen,
        })
    }
}
