//! Trouble with the addresses that move between a cell's nodes.

use super::Found;
use crate::overview::Health::{Critical, Warning};
use crate::overview::views::{Delivery, Views};

impl Found {
    pub(super) fn addresses(&mut self, views: &Views<'_>) {
        let cell = &views.cell.name;
        // Until its cables are moved, a retrofit has no use for its addresses.
        let is_awaited = |controller: Option<&str>| match controller {
            Some(name) => views.awaits_cable(name),
            None => views.cell.controllers.iter().all(|it| views.awaits_cable(&it.name)),
        };
        for &(node, view) in &views.by_node {
            for address in &view.addresses {
                if address.awaits_cable && is_awaited(address.controller.as_deref()) {
                    continue;
                }
                if let Some(name) = &address.controller
                    && address.awaits_cable
                    && address.was_held
                    && !view.released
                {
                    let advice =
                        "Its writes go unlogged. Move its cable back to the isolated switch.";
                    let problem =
                        self.add(Critical, "Stations reach a controller past the gate", advice);
                    problem.cell(cell).controllers.insert(format!("{cell}/{name}"));
                    continue;
                }
                // Other software assigns such an address to one node at a time.
                let is_held = || {
                    views.addresses().any(|it| it.address == address.address && it.holder.is_some())
                };
                if address.address.is_ipv6() && !address.is_held && is_held() {
                    continue;
                }
                let Some(trouble) = &address.trouble else { continue };
                let (cause, cure) = trouble.split_once(". ").unwrap_or((trouble, "See its log"));
                let key = address.controller.as_ref().map_or("source", |_| "floating");
                let problem =
                    self.add(Warning, &format!("A {key}_address {cause}"), &format!("{cure}."));
                problem.node(node).cell(cell);
                problem
                    .controllers
                    .extend(address.controller.iter().map(|it| format!("{cell}/{it}")));
            }
        }
        if views.by_node.is_empty() || views.may_be_cut_off() {
            return;
        }
        let works = |controller| views.delivery(controller) == Delivery::Works;
        for address in views.addresses().filter(|address| address.holder.is_none()) {
            if is_awaited(address.controller.as_deref()) {
                continue;
            }
            if let Some(controller) = address.controller {
                let title = match views.by_node.len() {
                    3 => "No node holds a floating_address, so stations can't reach it",
                    _ => "No node that answers holds a floating_address",
                };
                let advice =
                    "A node takes it within seconds, unless another problem here says why not.";
                let problem = self.add(Critical, title, advice).cell(cell);
                problem.controllers.insert(format!("{cell}/{controller}"));
            } else if views.has_quorum() && views.cell.controllers.iter().any(works) {
                let title = "The leader isn't using the cell's source_address";
                let advice = "Another problem here says why. Until then, the order of writes holds \
                              only through stalls shorter than transit_max_ms.";
                self.add(Warning, title, advice).cell(cell);
            }
        }
    }
}
