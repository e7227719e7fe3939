//! Puts the filter on an interface, finds it there, and takes it off.
//!
//! It is a `bpf` classifier on the `clsact` egress hook, first in line and under a fixed handle,
//! so nodes that start together still end up with one copy.

use std::os::fd::AsRawFd;

use qgate_netlink::tc::{
    TcAttribute, TcBpfFlags, TcFilterBpf, TcFilterBpfOption, TcHandle, TcMessage, TcOption,
};
use qgate_netlink::{Message, NLM_F_CREATE, NLM_F_DUMP, NLM_F_EXCL, NLM_F_REPLACE, Netlink};

use crate::mark::TAG;
use crate::{Error, program, sys};

/// A fence that stands on an interface.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Installed {
    /// The interface's name.
    pub interface: String,
    /// Packets that the fence, and any other filter on the interface, has dropped. Most are the
    /// nodes' own test packets.
    pub dropped_packets: u32,
}

/// Lists the fences in this network namespace. This needs no privilege.
pub fn installed() -> Result<Vec<Installed>, Error> {
    Ok(find(&Netlink::open().map_err(Error::of("open a netlink socket"))?)?
        .into_iter()
        .map(|(_, fence)| fence)
        .collect())
}

/// Removes every fence in this network namespace, and lists them. Running nodes put theirs back.
pub fn remove() -> Result<Vec<Installed>, Error> {
    let netlink = Netlink::open().map_err(Error::of("open a netlink socket"))?;
    let take_off = |(interface, fence)| {
        let failed = Error::of("remove the fence");
        netlink.request(Message::DelFilter(filter(interface)), 0).map_err(&failed)?;
        if filters(&netlink, interface, EGRESS)?.is_empty()
            && filters(&netlink, interface, INGRESS)?.is_empty()
        {
            netlink.request(Message::DelQdisc(hook(interface)), 0).map_err(&failed)?;
        }
        Ok(fence)
    };
    find(&netlink)?.into_iter().map(take_off).collect()
}

/// Puts the filter on `interface` unless it is there, and says whether it was missing.
pub(crate) fn ensure(netlink: &Netlink, interface: u32) -> Result<bool, Error> {
    if is_fenced(netlink, interface)? {
        return Ok(false);
    }
    let occupied = |obstacle| Error::Occupied { interface: netlink.name_of(interface), obstacle };
    let program = load()?;
    let create = |message| match netlink.request(message, NLM_F_CREATE | NLM_F_EXCL) {
        // Another node may have been quicker. The checks that follow tell that from a clash.
        Err(error) if matches!(error.raw_os_error(), Some(libc::EEXIST | libc::EINVAL)) => Ok(()),
        result => result.map(drop).map_err(Error::of("attach the fence")),
    };

    create(Message::NewQdisc(hook(interface)))?;
    // An `ingress` discipline shares the hook's handle, and would take the filter for its own.
    if !hooks(netlink)?.iter().any(|hook| hook.header.index == interface as i32) {
        return Err(occupied("an `ingress` queueing discipline, where `clsact` would serve both,"));
    }
    create(attachment(interface, &program))?;
    match is_fenced(netlink, interface)? {
        true => Ok(true),
        false => Err(occupied("another kind of filter with priority 1")),
    }
}

/// Swaps the filter on `interface`, which an older release may have left, for this release's.
pub(crate) fn renew(netlink: &Netlink, interface: u32) -> Result<(), Error> {
    let program = load()?;
    let swapped = netlink.request(attachment(interface, &program), NLM_F_REPLACE);
    swapped.map(drop).map_err(Error::of("renew the fence"))
}

pub(crate) fn load() -> Result<impl AsRawFd, Error> {
    sys::load_classifier(&program::instructions()).map_err(Error::of("load the fence"))
}

const NAME: &str = "qgate-fence";
const HOOK_KIND: &str = "clsact";
const PRIORITY: u32 = 1;
const EGRESS: TcHandle = TcHandle::new(u16::MAX, TcHandle::MIN_EGRESS);
const INGRESS: TcHandle = TcHandle::new(u16::MAX, TcHandle::MIN_INGRESS);

fn attachment(interface: u32, program: &impl AsRawFd) -> Message {
    let mut message = filter(interface);
    let options = [
        TcFilterBpfOption::ProgFd(program.as_raw_fd() as u32),
        TcFilterBpfOption::ProgName(NAME.to_owned()),
        TcFilterBpfOption::Flags(TcBpfFlags::DirectAction),
    ];
    message.attributes.push(TcAttribute::Options(options.map(TcOption::Bpf).into()));
    Message::NewFilter(message)
}

fn find(netlink: &Netlink) -> Result<Vec<(u32, Installed)>, Error> {
    let mut found = Vec::new();
    for hook in hooks(netlink)? {
        let index = hook.header.index as u32;
        if is_fenced(netlink, index)? {
            let drops = hook.attributes.iter().find_map(|attribute| match attribute {
                TcAttribute::Stats(stats) => Some(stats.drops),
                _ => None,
            });
            let interface = netlink.name_of(index);
            found.push((index, Installed { interface, dropped_packets: drops.unwrap_or(0) }));
        }
    }
    Ok(found)
}

fn is_fenced(netlink: &Netlink, interface: u32) -> Result<bool, Error> {
    let name = TcOption::Bpf(TcFilterBpfOption::ProgName(NAME.to_owned()));
    let names_us = |attribute: &TcAttribute| matches!(attribute, TcAttribute::Options(options) if options.contains(&name));
    let is_ours = |filter: &TcMessage| {
        filter.header.handle == TAG.into() && filter.attributes.iter().any(names_us)
    };
    Ok(filters(netlink, interface, EGRESS)?.iter().any(is_ours))
}

fn hooks(netlink: &Netlink) -> Result<Vec<TcMessage>, Error> {
    let mut hooks = dump(netlink, Message::GetQdisc(TcMessage::default()))?;
    hooks.retain(|hook| hook.attributes.contains(&TcAttribute::Kind(HOOK_KIND.to_owned())));
    Ok(hooks)
}

fn filters(netlink: &Netlink, interface: u32, side: TcHandle) -> Result<Vec<TcMessage>, Error> {
    let mut query = TcMessage::with_index(interface as i32);
    query.header.parent = side;
    dump(netlink, Message::GetFilter(query))
}

fn dump(netlink: &Netlink, query: Message) -> Result<Vec<TcMessage>, Error> {
    let answers = netlink.request(query, NLM_F_DUMP).map_err(Error::of("list packet filters"))?;
    let body = |answer| match answer {
        Message::NewQdisc(body) | Message::NewFilter(body) => Some(body),
        _ => None,
    };
    Ok(answers.into_iter().filter_map(body).collect())
}

/// Names the interface's `clsact` hook.
fn hook(interface: u32) -> TcMessage {
    let mut message = TcMessage::with_index(interface as i32);
    message.header.parent = TcHandle::CLSACT;
    message.header.handle = TcHandle::new(u16::MAX, 0);
    message.attributes.push(TcAttribute::Kind(HOOK_KIND.to_owned()));
    message
}

/// Names our filter. Its handle is the marks' tag, so a later format can stand beside it.
fn filter(interface: u32) -> TcMessage {
    let mut message = TcMessage::with_index(interface as i32);
    message.header.parent = EGRESS;
    message.header.handle = TAG.into();
    message.header.info = PRIORITY << 16 | u32::from((libc::ETH_P_ALL as u16).to_be());
    message.attributes.push(TcAttribute::Kind(TcFilterBpf::KIND.to_owned()));
    message
}
