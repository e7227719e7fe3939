//! A device that is listed twice must have the same guards under both names.

use std::collections::HashMap;

use super::Rules;
use super::rule::Subject;
use crate::{Cell, Controller};

type Listing<'a> = (&'a Cell, &'a Controller);

impl Rules {
    pub(super) fn check_twins(&self) -> Result<(), String> {
        let mut devices = HashMap::<_, Vec<Listing<'_>>>::new();
        for (_, cell, controller) in self.plant.controllers() {
            let listings = devices.entry(controller.address.canonical()).or_default();
            // On other machines, the same address may lie in another network.
            let is_twin = |it: &&Listing<'_>| it.0.nodes.iter().any(|it| cell.nodes.contains(it));
            for &twin in listings.iter().filter(is_twin) {
                self.check_guarded_like((cell, controller), twin)?;
                self.check_guarded_like(twin, (cell, controller))?;
            }
            listings.push((cell, controller));
        }
        Ok(())
    }

    fn check_guarded_like(&self, listing: Listing<'_>, twin: Listing<'_>) -> Result<(), String> {
        let places = [listing, twin].map(|(cell, it)| self.place(&cell.name, &it.name));
        let binds_alike = |station| {
            let [own, theirs] = places.each_ref().map(|it| self.station_grant(station, it).write);
            let reaches = |span| {
                own.subjects()
                    .any(|it| !matches!(it.1, Subject::Addresses(own) if !own.overlaps(&span)))
            };
            let mut exposed =
                theirs.limits().flat_map(|it| it.iter()).filter(|it| reaches(it.0.span()));
            exposed.all(|limit| own.limits().any(|it| it.imply(limit)))
        };
        let [own, theirs] =
            places.each_ref().map(|it| &self.limits[it.layout.expect("it is listed")]);
        let keeps_limits = theirs.iter().all(|limit| own.imply(limit))
            && theirs.separate.includes(own.separate)
            && listing.0.rules == twin.0.rules;
        let lacked = if !theirs.is_empty() && !keeps_limits {
            "Min and Max"
        } else if !(0..self.stations.len()).all(binds_alike) {
            "limits in the station rules"
        } else if !twin.1.logged_reads.iter().all(|it| listing.1.logged_reads.contains(it)) {
            "logged_reads"
        } else {
            return Ok(());
        };
        let [name, twin] = [listing, twin].map(|(cell, it)| format!("{}/{}", cell.name, it.name));
        Err(format!(
            "{name} has the address of {twin}, so requests to it would escape that one's {lacked}; \
             list the device once, or give both names the same"
        ))
    }
}
