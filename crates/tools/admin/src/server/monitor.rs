//! Shares snapshots among requests, so that no number of callers adds to the event loop's work.

use std::sync::Arc;
use std::time::Duration;

use qgate_config::Plant;
use tokio::runtime::Runtime;
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use super::connections::CONNECTIONS_MAX;
use crate::report::{SAMPLE_SPAN, Trends};
use crate::{Activity, Backend, BackendError, Load, Report, Snapshot};

const SNAPSHOT_GAP_MIN: Duration = Duration::from_millis(100);

type Taken = Result<Arc<Snapshot>, BackendError>;

pub(super) struct Monitor {
    waiters: mpsc::Sender<oneshot::Sender<Taken>>,
    trends: Mutex<Trends>,
}

impl Monitor {
    /// Starts the task that takes snapshots.
    pub(super) fn start(runtime: &Runtime, backend: Arc<dyn Backend>) -> Self {
        let (waiters, mut queue) = mpsc::channel::<oneshot::Sender<Taken>>(CONNECTIONS_MAX);
        runtime.spawn(async move {
            let mut batch = Vec::new();
            while queue.recv_many(&mut batch, CONNECTIONS_MAX).await > 0 {
                let taken = call(&backend, |backend| backend.snapshot()).await.map(Arc::new);
                for waiter in batch.drain(..) {
                    // Its caller may have hung up.
                    let _ = waiter.send(taken.clone());
                }
                sleep(SNAPSHOT_GAP_MIN).await;
            }
        });
        Self { waiters, trends: Mutex::default() }
    }

    /// A snapshot taken after this call began, so that a caller sees what it has just done.
    pub(super) async fn snapshot(&self) -> Taken {
        let (waiter, taken) = oneshot::channel();
        self.waiters.send(waiter).await.map_err(|_| BackendError::Unavailable)?;
        taken.await.unwrap_or(Err(BackendError::Unavailable))
    }

    pub(super) async fn report(&self, plant: &Plant) -> Result<Report, BackendError> {
        let snapshot = self.snapshot().await?;
        Ok(self.trends.lock().await.report(&snapshot, plant))
    }

    pub(super) async fn load(&self, snapshot: &Snapshot) -> Load {
        self.trends.lock().await.load(snapshot)
    }

    /// A cell's samples, newest first.
    pub(super) async fn trend(&self, cell: &str) -> Vec<Activity> {
        self.trends.lock().await.of(cell)
    }

    /// Samples the node for as long as it is polled.
    pub(super) async fn keep_trends(&self) {
        let mut ticks = interval(SAMPLE_SPAN);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut sampled = Instant::now();
        loop {
            ticks.tick().await;
            if let Ok(snapshot) = self.snapshot().await {
                let since = std::mem::replace(&mut sampled, Instant::now()).elapsed();
                let spans = since.div_duration_f64(SAMPLE_SPAN).round() as usize;
                self.trends.lock().await.sample(&snapshot, spans.saturating_sub(1));
            }
        }
    }
}

/// Calls the backend on a thread that may block.
pub(super) async fn call<T: Send + 'static>(
    backend: &Arc<dyn Backend>,
    call: impl FnOnce(&dyn Backend) -> Result<T, BackendError> + Send + 'static,
) -> Result<T, BackendError> {
    let backend = backend.clone();
    let done = tokio::task::spawn_blocking(move || call(&*backend)).await;
    done.unwrap_or(Err(BackendError::Unavailable))
}
