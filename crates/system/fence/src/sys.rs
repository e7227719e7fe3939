//! The system calls that no safe wrapper offers.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::ptr::{self, NonNull};

use crate::assembler::Instruction;

/// Has the kernel verify `instructions` and load them as a traffic-control classifier.
pub(crate) fn load_classifier(instructions: &[Instruction]) -> io::Result<OwnedFd> {
    #[repr(C)]
    struct Attributes {
        program_type: u32,
        instruction_count: u32,
        instructions: u64,
        license: u64,
    }
    const BPF_PROG_LOAD: libc::c_int = 5;
    const BPF_PROG_TYPE_SCHED_CLS: u32 = 3;

    let attributes = Attributes {
        program_type: BPF_PROG_TYPE_SCHED_CLS,
        instruction_count: instructions.len() as u32,
        instructions: instructions.as_ptr() as u64,
        license: c"Apache-2.0".as_ptr() as u64,
    };
    // SAFETY: what the attributes point to outlives the call, which returns a new descriptor.
    unsafe { bpf(BPF_PROG_LOAD, &attributes).map(|it| OwnedFd::from_raw_fd(it)) }
}

/// Makes a map whose memory grows with its use.
pub(crate) fn create_hash_map<Key, Value>(entries_max: u32) -> io::Result<OwnedFd> {
    const BPF_MAP_TYPE_HASH: u32 = 1;
    const BPF_F_NO_PREALLOC: u32 = 1;
    create_map::<Key, Value>(BPF_MAP_TYPE_HASH, entries_max, BPF_F_NO_PREALLOC)
}

/// Gives a key its value, or removes it. The types must be those of [`create_hash_map`].
pub(crate) fn set_in_map<Key, Value>(
    map: &OwnedFd,
    key: &Key,
    value: Option<&Value>,
) -> io::Result<()> {
    #[repr(C)]
    struct Attributes {
        map: u32,
        padding: u32,
        key: u64,
        value: u64,
    }
    const BPF_MAP_UPDATE_ELEM: libc::c_int = 2;
    const BPF_MAP_DELETE_ELEM: libc::c_int = 3;

    let command = value.map_or(BPF_MAP_DELETE_ELEM, |_| BPF_MAP_UPDATE_ELEM);
    let (key, value) = (ptr::from_ref(key) as u64, value.map_or(0, |it| ptr::from_ref(it) as u64));
    let attributes = Attributes { map: map.as_raw_fd() as u32, padding: 0, key, value };
    // SAFETY: both commands only read, and an address that they can't read is an error.
    unsafe { bpf(command, &attributes).map(drop) }
}

/// A type that may lie in memory which the kernel changes at any time.
///
/// # Safety
///
/// It must have only atomic integers.
pub(crate) unsafe trait Shared: Sync {}

/// A map that the process reads and writes without system calls. It begins as zeros.
pub(crate) struct SharedArray<T: Shared> {
    map: OwnedFd,
    values: NonNull<[T]>,
}

// SAFETY: it gives out only shared references to atomics.
unsafe impl<T: Shared> Send for SharedArray<T> {}
// SAFETY: the same.
unsafe impl<T: Shared> Sync for SharedArray<T> {}

impl<T: Shared> SharedArray<T> {
    pub(crate) fn new(len: u32) -> io::Result<Self> {
        const BPF_MAP_TYPE_ARRAY: u32 = 2;
        const BPF_F_MMAPABLE: u32 = 1 << 10;
        const { assert!(size_of::<T>().is_multiple_of(8), "the kernel would pad each value") };

        let map = create_map::<u32, T>(BPF_MAP_TYPE_ARRAY, len, BPF_F_MMAPABLE)?;
        let (bytes, access) = (len as usize * size_of::<T>(), libc::PROT_READ | libc::PROT_WRITE);
        // SAFETY: the kernel chooses the address, so no other memory is touched.
        let start = unsafe {
            libc::mmap(ptr::null_mut(), bytes, access, libc::MAP_SHARED, map.as_raw_fd(), 0)
        };
        let start = NonNull::new(start.cast()).filter(|_| start != libc::MAP_FAILED);
        let start = start.ok_or_else(io::Error::last_os_error)?;
        Ok(Self { map, values: NonNull::slice_from_raw_parts(start, len as usize) })
    }

    pub(crate) fn get(&self, place: u32) -> &T {
        // SAFETY: the memory is mapped until the drop, and any bits are a valid `T`.
        let values = unsafe { self.values.as_ref() };
        &values[place as usize]
    }
}

impl<T: Shared> AsRawFd for SharedArray<T> {
    fn as_raw_fd(&self) -> RawFd {
        self.map.as_raw_fd()
    }
}

impl<T: Shared> Drop for SharedArray<T> {
    fn drop(&mut self) {
        // SAFETY: this is the whole mapping, and no reference to it outlives `self`.
        unsafe { libc::munmap(self.values.as_ptr().cast(), self.values.len() * size_of::<T>()) };
    }
}

fn create_map<Key, Value>(kind: u32, entries_max: u32, flags: u32) -> io::Result<OwnedFd> {
    const BPF_MAP_CREATE: libc::c_int = 0;
    let attributes = [kind, size_of::<Key>() as u32, size_of::<Value>() as u32, entries_max, flags];
    // SAFETY: the attributes hold no pointer, and the call returns a new descriptor.
    unsafe { bpf(BPF_MAP_CREATE, &attributes).map(|it| OwnedFd::from_raw_fd(it)) }
}

/// # Safety
///
/// `attributes` must be the start of the kernel's `union bpf_attr` for a `command` that writes to
/// none of the process's memory. It takes the fields after those to be zero.
unsafe fn bpf<T>(command: libc::c_int, attributes: &T) -> io::Result<RawFd> {
    // SAFETY: the pointer and length describe `attributes`.
    let result =
        unsafe { libc::syscall(libc::SYS_bpf, command, ptr::from_ref(attributes), size_of::<T>()) };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result as RawFd) }
}

/// Makes a UDP `send` fail with `ENOBUFS` if the packet is dropped on its way out.
pub(crate) fn report_local_drops(socket: impl AsFd) -> io::Result<()> {
    let on: libc::c_int = 1;
    // SAFETY: the descriptor is open, and the pointer and length describe `on`.
    let result = unsafe {
        libc::setsockopt(
            socket.as_fd().as_raw_fd(),
            libc::IPPROTO_IP,
            libc::IP_RECVERR,
            (&raw const on).cast(),
            size_of_val(&on) as libc::socklen_t,
        )
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
