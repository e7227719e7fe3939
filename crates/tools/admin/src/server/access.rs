//! Who is calling, whether they may, and for how long.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use qgate_audit::search::Tallies;
use qgate_config::keys::{Token, TokenRole};
use qgate_config::{Cell, Plant, Role};
use tokio::sync::watch;
use tokio::time::timeout;

use super::currency;
use super::refusal::Refusal;
use super::shared::{Channel, Shared};
use crate::BackendError;

/// How often an open connection's token is compared with the clock.
const EXPIRY_CHECK_GAP: Duration = Duration::from_secs(1);
const NEEDS_TOKEN: &str = "this needs the token from read.token, or one of your own";
const NOT_CURRENT: &str = "this node has lately heard no other that has its revision, and so may \
    have missed a revocation. Ask another node, or start one of its peers. Its log can still be read \
    on its own machine, with `qgate log DIR`";
const BUNDLED: &str = "this read.token is so old that the nodes' bundles have held it, so it reads \
    only the plant's state. Run `qgate key replace-read PLANT`, apply that, and hand out the new one";

/// The token with which a connection last asked. An answer may go on for days.
#[derive(Clone)]
pub(super) struct Presented {
    from: IpAddr,
    /// Whether that is this machine.
    is_local: bool,
    /// Whether its last request may go on only while the node's credentials are current.
    needs_currency: Arc<AtomicBool>,
    /// The node whose key it has proved.
    pub(super) node: Option<String>,
    token: watch::Sender<Option<String>>,
}

/// Whose token came with a request. The default is this node itself, which has no limits.
#[derive(Clone, Default, serde::Serialize)]
pub(super) struct Caller {
    pub(super) name: String,
    role: Option<TokenRole>,
    pub(super) hall: Option<String>,
    /// The node whose key came in the place of a token.
    #[serde(skip)]
    node: Option<String>,
    /// The cells that have left the plant file, to which the same limits apply.
    #[serde(skip)]
    removed: Arc<[Cell]>,
    /// The token, which the other nodes ask for when they are given a share of a search.
    #[serde(skip)]
    pub(super) token: Option<String>,
}

impl Presented {
    pub(super) fn new(from: IpAddr, is_local: bool) -> Self {
        Self {
            from,
            is_local,
            needs_currency: Arc::default(),
            node: None,
            token: watch::Sender::default(),
        }
    }

    /// Lets the request in hand be answered, although it may end its own token.
    pub(super) fn forget_token(&self) {
        self.token.send_replace(None);
    }

    /// Returns once that token has been revoked or replaced, has expired, or may have been revoked unheard.
    pub(super) async fn ended(&self, shared: &Shared) {
        let mut identity = shared.identity.clone();
        let is_valid = |presented: &String| {
            shared
                .identity()
                .access
                .find(presented)
                .is_some_and(|it| it.is_valid_at(shared.backend.time()))
        };
        let is_still_valid = || self.token.borrow().as_ref().is_none_or(is_valid);
        while is_still_valid()
            && (!self.needs_currency.load(Ordering::Relaxed) || currency::is_current(shared).await)
        {
            if let Ok(Err(_closed)) = timeout(EXPIRY_CHECK_GAP, identity.changed()).await {
                return;
            }
        }
    }
}

impl Caller {
    /// Whether its token reads the chains.
    pub(super) fn may_search(&self) -> bool {
        self.role >= Some(TokenRole::Auditor)
    }

    /// Fails if the caller is limited to a hall or a node that lacks `cell`.
    pub(super) fn check_cell(&self, plant: &Plant, cell: &str) -> Result<(), Refusal> {
        let limit = match &self.hall {
            _ if self.has_cell(plant, cell) => return Ok(()),
            Some(hall) => {
                format!("the token of {} is only for the cells of hall {hall}", self.name)
            }
            None => "a node's key is only for its own cells; put a token in QGATE_TOKEN".into(),
        };
        Err(Refusal(StatusCode::FORBIDDEN, limit))
    }

    /// The same for all the cells of which an audit route would answer.
    pub(super) fn check_query(
        &self,
        plant: &Plant,
        route: &str,
        query: &str,
    ) -> Result<(), Refusal> {
        // Each node's console counts the whole plant's writes, on nobody's behalf.
        let only_counts = || route == "search" && Tallies::are_asked_by(query);
        if self.hall.is_none() && (self.node.is_none() || only_counts()) {
            return Ok(());
        }
        let cells = qgate_audit::cells_read_by(route, query).map_err(BackendError::from)?;
        cells.iter().try_for_each(|cell| self.check_cell(plant, cell))
    }

    pub(super) fn has_cell(&self, plant: &Plant, cell: &str) -> bool {
        let mut named = plant
            .cells
            .iter()
            .chain(&*self.removed)
            .filter(|it| it.name.eq_ignore_ascii_case(cell));
        match &self.node {
            Some(node) => named.any(|it| it.has_node(node)),
            None => self.hall.is_none() || named.any(|it| it.hall == self.hall),
        }
    }
}

/// The night shift must be able to release a cell whose other nodes are dead, and revisions are
/// what makes a node current.
fn is_for_a_lone_node(path: &str, caller: &Caller) -> bool {
    let passes_revisions = caller.node.is_some() || caller.role == Some(TokenRole::Admin);
    matches!(path, "/api/release" | "/api/apply")
        || passes_revisions && path.starts_with("/api/revisions")
}

pub(super) async fn authorise(
    State((shared, needed)): State<(Arc<Shared>, TokenRole)>,
    Extension(channel): Extension<Channel>,
    Extension(connection): Extension<Presented>,
    mut request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let presented = request
        .headers()
        .get(header::AUTHORIZATION)
        .and_then(|value| value.to_str().ok()?.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .map(|(_, presented)| presented.trim().to_owned());
    if presented.is_some() {
        _ = shared.is_starting.subscribe().wait_for(|is_starting| !is_starting).await;
    }
    let identity = shared.identity();
    let removed = identity.removed.clone();
    let unauthorised = |reason: &str| Err(Refusal(StatusCode::UNAUTHORIZED, reason.into()));
    let (granted, caller) = match (channel, presented.as_deref().map(|it| identity.access.find(it)))
    {
        (Channel::Plain, _) => return unauthorised("this needs https:// and a token"),
        (Channel::Node, None) => {
            let node = Some(connection.node.clone().unwrap_or_default());
            (TokenRole::Auditor, Caller { node, removed, ..Caller::default() })
        }
        (_, None) => return unauthorised(NEEDS_TOKEN),
        (_, Some(None)) => {
            shared.sign_ins.refuse(connection.from, "an unknown token".into());
            return unauthorised(NEEDS_TOKEN);
        }
        (_, Some(Some(token))) if !token.is_valid_at(shared.backend.time()) => {
            let state = if token.revoked { "revoked" } else { "expired" };
            shared.sign_ins.refuse(connection.from, format!("the {state} token of {}", token.name));
            return unauthorised(&format!("this token is {state}"));
        }
        // Refused even for reading, so that nobody gets used to putting it in a browser.
        (Channel::Web, Some(Some(token))) if token.role == TokenRole::Admin => {
            return unauthorised("admin.token is only for qgate's commands; use read.token");
        }
        (_, Some(Some(Token { name, role, hall, .. }))) => {
            let most = match channel {
                Channel::Command => TokenRole::Admin,
                Channel::Web => TokenRole::Recorder,
                _ => TokenRole::Auditor,
            };
            let (name, hall, token) = (name.clone(), hall.clone(), presented.clone());
            (most.min(*role), Caller { name, role: Some(*role), hall, node: None, removed, token })
        }
    };
    if granted < needed {
        if caller.name == Role::Read.name() && needed == TokenRole::Auditor {
            return Err(Refusal(StatusCode::FORBIDDEN, BUNDLED.into()));
        }
        let shared =
            if needed > TokenRole::Auditor { "a command with admin.token" } else { "read.token" };
        let cure = format!("this needs {shared}, or a token with the role {needed}");
        return Err(Refusal(StatusCode::FORBIDDEN, cure));
    }
    let is_own = connection.is_local && caller.node.as_ref() == Some(&identity.node.name);
    let needs_currency =
        needed > TokenRole::Viewer && !is_own && !is_for_a_lone_node(request.uri().path(), &caller);
    if needs_currency && !currency::is_current(&shared).await {
        return Err(Refusal(StatusCode::FORBIDDEN, NOT_CURRENT.into()));
    }
    connection.needs_currency.store(needs_currency, Ordering::Relaxed);
    connection.token.send_replace(presented);
    request.extensions_mut().insert(caller);
    Ok(next.run(request).await)
}
