//! Puts a filter on an interface, finds it there, and takes it off.
//!
//! It is a `bpf` classifier on the `clsact` egress hook, first in line and under a fixed handle,
//! so nodes that start together still end up with one copy.

use std::os::fd::AsRawFd;

use qgate_netlink::tc::{
    TcAttribute, TcBpfFlags, TcFilterBpf, TcFilterBpfOption, TcHandle, TcMessage, TcOption,
};
use qgate_netlink::{Message, NLM_F_CREATE, NLM_F_DUMP, NLM_F_EXCL, NLM_F_REPLACE, Netlink};

use crate::mark::{TAG, TICK_BITS};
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

/// Removes every fence in this network namespace, and lists them. The filters of kept connections
/// go too. Running nodes put theirs back.
///
/// It refuses while the fence alone keeps the kernel from sending a dead node's write.
pub fn remove() -> Result<Vec<Installed>, Error> {
    let marks = qgate_netlink::marks_of_sending_orphans()
        .map_err(Error::of("look for the writes that a dead node has left in the kernel"))?;
    if marks.iter().any(|it| it >> TICK_BITS == TAG) {
        return Err(Error::HoldsWrite);
    }
    let netlink = Netlink::open().map_err(Error::of("open a netlink socket"))?;
    let fences = find(&netlink)?;
    for interface in hooked_interfaces(&netlink)? {
        for filter in ours(&netlink, interface)? {
            filter.take_off(&netlink, interface)?;
        }
    }
    Ok(fences.into_iter().map(|(_, fence)| fence).collect())
}

/// Puts the fence on `interface` unless it is there, and says whether it was missing.
pub(crate) fn ensure(netlink: &Netlink, interface: u32) -> Result<bool, Error> {
    if FENCE.is_on(netlink, interface)? {
        return Ok(false);
    }
    FENCE.attach(netlink, interface, &load()?).map(|()| true)
}

/// Swaps the fence on `interface`, which an older release may have left, for this release's.
pub(crate) fn renew(netlink: &Netlink, interface: u32) -> Result<(), Error> {
    let program = load()?;
    let swapped = netlink.request(FENCE.attachment(interface, &program), NLM_F_REPLACE);
    swapped.map(drop).map_err(Error::of("renew the fence"))
}

pub(crate) fn load() -> Result<impl AsRawFd, Error> {
    sys::load_classifier(&program::instructions()).map_err(Error::of("load the fence"))
}

/// The interfaces that can have one of our filters.
pub(crate) fn hooked_interfaces(netlink: &Netlink) -> Result<Vec<u32>, Error> {
    Ok(hooks(netlink)?.iter().map(|hook| hook.header.index as u32).collect())
}

const HOOK_KIND: &str = "clsact";
const PRIORITY: u32 = 1;
const EGRESS: TcHandle = TcHandle::new(u16::MAX, TcHandle::MIN_EGRESS);
const INGRESS: TcHandle = TcHandle::new(u16::MAX, TcHandle::MIN_INGRESS);
/// Its handle is the marks' tag, so a later format can stand beside it.
const FENCE: Filter = Filter { name: "qgate-fence", side: EGRESS, handle: TAG };

/// Names one of our filters on any interface.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Filter {
    name: &'static str,
    side: TcHandle,
    handle: u32,
}

impl Filter {
    /// The two of one node's kept connections. Their handle is never the fence's.
    pub(crate) fn guards(owner: u32) -> [Self; 2] {
        [INGRESS, EGRESS].map(|side| Self { name: "qgate-guard", side, handle: owner | 1 << 31 })
    }

    /// Puts `program` on `interface`, in place of any that this names.
    pub(crate) fn attach(
        self,
        netlink: &Netlink,
        interface: u32,
        program: &impl AsRawFd,
    ) -> Result<(), Error> {
        let occupied =
            |obstacle| Error::Occupied { interface: netlink.name_of(interface), obstacle };
        let create = |message, flag| match netlink.request(message, NLM_F_CREATE | flag) {
            // Another node may have been quicker. The checks that follow tell that from a clash.
            Err(error) if matches!(error.raw_os_error(), Some(libc::EEXIST | libc::EINVAL)) => {
                Ok(())
            }
            result => result.map(drop).map_err(Error::of("attach the fence")),
        };

        create(Message::NewQdisc(hook(interface)), NLM_F_EXCL)?;
        // An `ingress` discipline shares the hook's handle, and would take the filter for its own.
        if !hooked_interfaces(netlink)?.contains(&interface) {
            return Err(occupied(
                "an `ingress` queueing discipline, where `clsact` would serve both,",
            ));
        }
        create(self.attachment(interface, program), NLM_F_REPLACE)?;
        match self.is_on(netlink, interface)? {
            true => Ok(()),
            false => Err(occupied("another kind of filter with priority 1")),
        }
    }

    pub(crate) fn is_on(self, netlink: &Netlink, interface: u32) -> Result<bool, Error> {
        Ok(filters(netlink, interface, self.side)?.iter().any(|it| self.is(it)))
    }

    /// Removes it, and the hook too if that has no other filter.
    pub(crate) fn take_off(self, netlink: &Netlink, interface: u32) -> Result<(), Error> {
        let failed = Error::of("remove the fence");
        netlink.request(Message::DelFilter(self.message(interface)), 0).map_err(&failed)?;
        if filters(netlink, interface, EGRESS)?.is_empty()
            && filters(netlink, interface, INGRESS)?.is_empty()
        {
            netlink.request(Message::DelQdisc(hook(interface)), 0).map_err(&failed)?;
        }
        Ok(())
    }

    fn is(self, listed: &TcMessage) -> bool {
        let name = TcOption::Bpf(TcFilterBpfOption::ProgName(self.name.to_owned()));
        let names_us = |attribute: &TcAttribute| matches!(attribute, TcAttribute::Options(options) if options.contains(&name));
        listed.header.handle == self.handle.into() && listed.attributes.iter().any(names_us)
    }

    fn attachment(self, interface: u32, program: &impl AsRawFd) -> Message {
        let mut message = self.message(interface);
        let options = [
            TcFilterBpfOption::ProgFd(program.as_raw_fd() as u32),
            TcFilterBpfOption::ProgName(self.name.to_owned()),
            TcFilterBpfOption::Flags(TcBpfFlags::DirectAction),
        ];
        message.attributes.push(TcAttribute::Options(options.map(TcOption::Bpf).into()));
        Message::NewFilter(message)
    }

    fn message(self, interface: u32) -> TcMessage {
        let mut message = TcMessage::with_index(interface as i32);
        message.header.parent = self.side;
        message.header.handle = self.handle.into();
        message.header.info = PRIORITY << 16 | u32::from((libc::ETH_P_ALL as u16).to_be());
        message.attributes.push(TcAttribute::Kind(TcFilterBpf::KIND.to_owned()));
        message
    }
}

/// The filters that any node has put on `interface`.
fn ours(netlink: &Netlink, interface: u32) -> Result<Vec<Filter>, Error> {
    let mut found = Vec::new();
    for side in [INGRESS, EGRESS] {
        for listed in filters(netlink, interface, side)? {
            let all = Filter::guards(listed.header.handle.into()).into_iter().chain([FENCE]);
            found.extend(all.filter(|it| it.side == side && it.is(&listed)));
        }
    }
    Ok(found)
}

fn find(netlink: &Netlink) -> Result<Vec<(u32, Installed)>, Error> {
    let mut found = Vec::new();
    for hook in hooks(netlink)? {
        let index = hook.header.index as u32;
        if FENCE.is_on(netlink, index)? {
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
