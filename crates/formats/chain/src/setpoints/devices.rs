//! Which addresses are followed, and under which key. Records bear a controller's name, and from level 8
//! on its marks go by its device.

use super::proofs::Unseen;
use super::{Followed, Following, Setpoints};
use crate::unread::digest;

/// More controllers than a cell has had interlocks on. Beyond this, the oldest is forgotten.
const CONTROLLERS_MAX: usize = 1024;

impl Setpoints {
    /// Whether the chain follows just this at the controller of this name.
    pub fn is_following(&self, name: &str, wanted: Option<&Following>) -> bool {
        if self.followed.is_empty() {
            return wanted.is_none();
        }
        match (self.entry(self.key(name)).map(|it| &it.following), wanted) {
            (Some(its), Some(wanted)) if self.proofs.is_some() => {
                (its.address(), &its.spans, its.broadcasts)
                    == (wanted.address(), &wanted.spans, wanted.broadcasts)
            }
            (its, _) => its == wanted,
        }
    }

    /// Begins level 8.
    pub(crate) fn raise(&mut self, has_had_writes: bool) {
        let followed = std::mem::take(&mut self.followed);
        self.proofs = Some(Box::default());
        followed.into_iter().for_each(|it| self.follow(it.controller, it.following));
        self.proofs.iter_mut().for_each(|it| it.has_had_writes = has_had_writes);
    }

    #[inline]
    pub(super) fn key(&self, name: &str) -> u64 {
        self.key_of(digest(name))
    }

    #[inline]
    fn key_of(&self, name: u64) -> u64 {
        let mut devices = self.proofs.iter().flat_map(|it| &it.devices);
        devices.find(|it| it.0 == name).map_or(name, |it| it.1)
    }

    pub(super) fn follow(&mut self, name: u64, following: Following) {
        let controller = match self.proofs {
            Some(_) => self.follow_device(name, &following),
            None => self.follow_name(name, &following),
        };
        let earlier = self.followed.extract_if(.., |it| it.controller == controller).next();
        let refused_at = earlier.map_or(0, |it| it.refused_at);
        self.followed.push(Followed { controller, following, refused_at });
        self.followed.drain(..self.followed.len().saturating_sub(CONTROLLERS_MAX));
    }

    pub(super) fn unfollow(&mut self, name: u64) {
        let key = self.key_of(name);
        self.proofs.iter_mut().for_each(|it| it.devices.retain(|it| it.0 != name));
        if !self.proofs.iter().flat_map(|it| &it.devices).any(|it| it.1 == key) {
            self.followed.retain(|it| it.controller != key);
        }
    }

    /// Gives a name the key of its device, which takes over what is known under that name.
    fn follow_device(&mut self, name: u64, following: &Following) -> u64 {
        let (former, key) = (self.key_of(name), digest(following.address()));
        let known = self.entry(key).or(self.entry(former)).map(|it| it.following.spans.clone());
        let is_new = self.entry(key).is_none();
        let Some(proofs) = &mut self.proofs else { return name };
        // An address that no other name has had may be a new one of the same device.
        if former == name || is_new {
            self.marks.copy(former, key);
            proofs.trimmed.hosts().for_each(|it| it.copy(former, key));
            let its = self.open.iter_mut().filter(|it| it.place.controller == former);
            its.for_each(|it| it.place.controller = key);
        }
        self.marks.retain(|place, _| place.controller != name);
        proofs.devices.retain(|it| it.0 != name);
        proofs.devices.push((name, key));
        proofs.devices.drain(..proofs.devices.len().saturating_sub(CONTROLLERS_MAX));
        let spans = &following.spans;
        proofs.unseen.retain(|it| it.controller != key || spans.contains(&it.span));
        let new = spans.iter().filter(|span| !known.iter().flatten().any(|it| it.includes(span)));
        let new = new.map(|&span| Unseen { controller: key, span, until: u64::MAX });
        proofs.unseen.extend(new.filter(|_| proofs.has_had_writes));
        key
    }

    /// At level 7 a device keeps its marks under a new name, also if two have swapped theirs.
    fn follow_name(&mut self, name: u64, following: &Following) -> u64 {
        let former = self.followed.iter().find(|it| it.following.device == following.device);
        if let Some(former) = former.map(|it| it.controller).filter(|&it| it != name) {
            let swap = |it: &mut u64| match *it {
                key if key == former => *it = name,
                key if key == name => *it = former,
                _ => {}
            };
            self.followed.iter_mut().for_each(|it| swap(&mut it.controller));
            self.open.iter_mut().for_each(|it| swap(&mut it.place.controller));
            self.marks.rename(swap);
        }
        name
    }
}

impl Following {
    /// Its device's address, without the port of the nodes that leads there.
    fn address(&self) -> &str {
        self.device.rsplit_once('/').map_or(&self.device, |it| it.0)
    }
}
