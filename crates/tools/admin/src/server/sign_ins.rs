//! Counts the requests whose tokens were refused, and tells of them at a rate that no caller can raise.

use std::net::IpAddr;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;

use super::monitor::call;
use super::shared::Shared;

const NOTE_GAP: Duration = Duration::from_secs(60);

/// How many there have been, and what the last one was.
#[derive(Default)]
pub(super) struct RefusedSignIns(watch::Sender<(u64, String)>);

impl RefusedSignIns {
    pub(super) fn refuse(&self, from: IpAddr, token: String) {
        self.0.send_modify(|refused| *refused = (refused.0 + 1, format!("{token} from {from}")));
    }

    pub(super) fn count(&self) -> u64 {
        self.0.borrow().0
    }
}

/// Tells the diagnostics and the chain, for as long as it is polled.
pub(super) async fn keep_telling(shared: &Shared) {
    let (mut refusals, mut told) = (shared.sign_ins.0.subscribe(), 0);
    while let Ok((count, last)) = refusals.wait_for(|it| it.0 > told).await.map(|it| it.clone()) {
        let text = match count - std::mem::replace(&mut told, count) {
            1 => format!("refused {last}"),
            more => format!("refused {more} requests, the last with {last}"),
        };
        tracing::warn!("the admin port {text}");
        _ = call(&shared.backend, move |backend| backend.note_refused_sign_ins(text)).await;
        sleep(NOTE_GAP).await;
    }
}
