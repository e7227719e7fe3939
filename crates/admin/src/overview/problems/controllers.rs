//! Trouble with the controllers, and with each node's path to them.

use super::Found;
use crate::overview::Health::{Critical, Warning};
use crate::{CellSnapshot, LineState};

impl Found {
    pub(super) fn controllers(&mut self, node: &str, view: &CellSnapshot) {
        let leads = view.status.leader.as_deref() == Some(node);
        for controller in &view.controllers {
            let diagnosis = controller.diagnosis.as_deref();
            let problem = match (controller.line, diagnosis) {
                (LineState::Down, _) if leads => {
                    let advice = "Check the device's power and cable, and its address in the \
                                  plant file. The cell's page in the console has the last error.";
                    self.add(Critical, "Controller unreachable", advice)
                }
                (LineState::Up, Some(diagnosis)) => {
                    let advice = "See docs/devices.md for the controller's settings.";
                    self.add(Warning, &format!("Controller misbehaving: {diagnosis}"), advice)
                }
                _ => continue,
            };
            problem
                .cell(&view.name)
                .controllers
                .insert(format!("{}/{}", view.name, controller.name));
        }
    }
}
