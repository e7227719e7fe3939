//! Accepts connections, and finds out how each one speaks.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::middleware::map_response_with_state;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustls::server::Acceptor;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

use super::access::Presented;
use super::connections::Connections;
use super::identity::Identity;
use super::shared::{Channel, Shared};
use super::{routes, unread};
use crate::tls::alpn;

/// How long a caller may take over its handshake, or over its next request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const HEAD_BYTES_MAX: usize = 16 << 10;
const TLS_HANDSHAKE_RECORD: u8 = 0x16;

pub(super) async fn serve(socket: TcpListener, shared: Arc<Shared>) {
    let router = routes::router(shared.clone())
        .layer(map_response_with_state(unread::room(), unread::charge));
    let mut connections = Connections::default();
    loop {
        match socket.accept().await {
            Ok((stream, caller)) => {
                let (shared, router) = (shared.clone(), router.clone());
                let task = tokio::spawn(async move {
                    if let Err(error) = connection(stream, &shared, router).await {
                        tracing::debug!(%caller, %error, "an admin connection ended");
                    }
                });
                connections.admit(caller.ip(), task.abort_handle());
                // Lets an evicted connection close before the next one is accepted.
                tokio::task::yield_now().await;
            }
            Err(error) => {
                tracing::warn!(%error, "the admin port can't accept a connection");
                sleep(Duration::from_secs(1)).await;
            }
        }
    }
}

async fn connection(stream: TcpStream, shared: &Shared, router: Router) -> io::Result<()> {
    stream.set_nodelay(true)?;
    socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(unread::READER_STALL_MAX))?;
    let [from, to] = [stream.peer_addr()?, stream.local_addr()?].map(|it| it.ip().to_canonical());
    let mut presented = Presented::new(from, from == to || from.is_loopback());
    let mut first = [0];
    timeout(REQUEST_TIMEOUT, stream.peek(&mut first)).await??;
    if first != [TLS_HANDSHAKE_RECORD] {
        return http(stream, Channel::Plain, presented, router).await;
    }
    let mut identity = shared.identity.clone();
    let first = identity.borrow_and_update().clone();
    let (stream, channel) = timeout(REQUEST_TIMEOUT, handshake(stream, shared)).await??;
    presented.node = first.tls.peer_name(stream.get_ref().1).map(Into::into);
    // A key is checked once for each connection.
    let must_prove_again =
        |new: &Arc<Identity>| channel == Channel::Node && !Arc::ptr_eq(new, &first);
    tokio::select! {
        biased;
        _ = identity.wait_for(must_prove_again) => Ok(()),
        () = presented.ended(shared) => Ok(()),
        result = http(stream, channel, presented.clone(), router) => result,
    }
}

async fn handshake(
    stream: TcpStream,
    shared: &Shared,
) -> io::Result<(TlsStream<TcpStream>, Channel)> {
    let start = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
    let identity = shared.identity();
    let (config, channel) = match start.client_hello().alpn().and_then(|mut offers| offers.next()) {
        Some(alpn::COMMAND) => (&identity.for_commands, Channel::Command),
        Some(alpn::NODE) => (&identity.for_nodes, Channel::Node),
        _ => (&identity.for_web, Channel::Web),
    };
    Ok((start.into_stream(config.clone()).await?, channel))
}

async fn http(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    channel: Channel,
    presented: Presented,
    router: Router,
) -> io::Result<()> {
    let router = TowerToHyperService::new(router);
    let service = service_fn(|mut request| {
        request.extensions_mut().insert(channel);
        request.extensions_mut().insert(presented.clone());
        router.call(request)
    });
    hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(REQUEST_TIMEOUT)
        .max_buf_size(HEAD_BYTES_MAX)
        .serve_connection(TokioIo::new(stream), service)
        .await
        .map_err(io::Error::other)
}
