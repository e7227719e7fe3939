//! Which unit ids can mean one device.

/// Whether a write to one of these units may reach the other.
pub fn may_be_one_unit(one: u8, other: u8) -> bool {
    one == other || is_wildcard_unit(one) || is_wildcard_unit(other)
}

/// Unit 0 is a broadcast behind a gateway, and both 0 and 255 mean the device itself in Modbus TCP.
pub fn is_wildcard_unit(unit: u8) -> bool {
    matches!(unit, 0 | 255)
}
