//! The public function codes of the Modbus Application Protocol, V1.1b3.

#![expect(missing_docs, reason = "each name is the specification's own")]

pub const READ_COILS: u8 = 1;
pub const READ_DISCRETE_INPUTS: u8 = 2;
pub const READ_HOLDING_REGISTERS: u8 = 3;
pub const READ_INPUT_REGISTERS: u8 = 4;
pub const WRITE_COIL: u8 = 5;
pub const WRITE_REGISTER: u8 = 6;
pub const READ_EXCEPTION_STATUS: u8 = 7;
pub const DIAGNOSTICS: u8 = 8;
pub const READ_EVENT_COUNTER: u8 = 11;
pub const READ_EVENT_LOG: u8 = 12;
pub const WRITE_COILS: u8 = 15;
pub const WRITE_REGISTERS: u8 = 16;
pub const REPORT_SERVER_ID: u8 = 17;
pub const READ_FILE_RECORD: u8 = 20;
pub const WRITE_FILE_RECORD: u8 = 21;
pub const MASK_WRITE_REGISTER: u8 = 22;
pub const WRITE_READ_REGISTERS: u8 = 23;
pub const READ_FIFO: u8 = 24;
pub const ENCAPSULATED: u8 = 43;

/// The second byte of an [`ENCAPSULATED`] request that reads the device's identification.
pub const DEVICE_IDENTIFICATION: u8 = 14;
/// How the request begins after which a device answers nothing, and heeds only the next one here.
pub const LISTEN_ONLY: [u8; 3] = [DIAGNOSTICS, 0, 4];
pub const RESTART_COMMUNICATIONS: [u8; 3] = [DIAGNOSTICS, 0, 1];
/// Set in a reply's function code if the reply is an exception.
pub const EXCEPTION_BIT: u8 = 0x80;

/// Whether the specification leaves the function's meaning to vendors.
pub fn is_vendor(function: u8) -> bool {
    (1..EXCEPTION_BIT).contains(&function) && name(function).is_none()
}

/// Whether the specification has the function write to coils or registers.
#[inline]
pub fn sets_addresses(function: u8) -> bool {
    matches!(
        function,
        WRITE_COIL
            | WRITE_REGISTER
            | WRITE_COILS
            | WRITE_REGISTERS
            | MASK_WRITE_REGISTER
            | WRITE_READ_REGISTERS
    )
}

/// A short name for people, or `None` for a reserved or vendor code.
pub fn name(function: u8) -> Option<&'static str> {
    Some(match function {
        READ_COILS => "read coils",
        READ_DISCRETE_INPUTS => "read discrete inputs",
        READ_HOLDING_REGISTERS => "read holding registers",
        READ_INPUT_REGISTERS => "read input registers",
        WRITE_COIL => "write coil",
        WRITE_REGISTER => "write register",
        READ_EXCEPTION_STATUS => "read exception status",
        DIAGNOSTICS => "diagnostics",
        READ_EVENT_COUNTER => "read event counter",
        READ_EVENT_LOG => "read event log",
        WRITE_COILS => "write coils",
        WRITE_REGISTERS => "write registers",
        REPORT_SERVER_ID => "report server id",
        READ_FILE_RECORD => "read file record",
        WRITE_FILE_RECORD => "write file record",
        MASK_WRITE_REGISTER => "mask write register",
        WRITE_READ_REGISTERS => "write and read registers",
        READ_FIFO => "read fifo",
        ENCAPSULATED => "encapsulated",
        _ => return None,
    })
}
