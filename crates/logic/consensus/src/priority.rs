//! What may wait for company.

/// How soon something must be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Nothing waits for it, so it goes along with whatever is next.
    Lazy,
    /// A request waits for it.
    Urgent,
}
