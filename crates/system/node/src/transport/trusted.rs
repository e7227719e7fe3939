//! A blocking connection that lasts only as long as the peer's key is in the key folder.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::ops::{Deref, DerefMut};

use rustls::{ConnectionCommon, SideData, StreamOwned};

use crate::setup::SharedSetup;

pub(crate) struct Trusted<C> {
    stream: StreamOwned<C, TcpStream>,
    peer: String,
    setup: SharedSetup,
}

impl<C: Deref<Target = ConnectionCommon<S>>, S: SideData> Trusted<C> {
    pub(crate) fn new(stream: StreamOwned<C, TcpStream>, peer: &str, setup: &SharedSetup) -> Self {
        Self { stream, peer: peer.to_owned(), setup: setup.clone() }
    }

    fn check(&self) -> io::Result<()> {
        match self.setup.current().tls.peer_name(&self.stream.conn) == Some(&self.peer) {
            true => Ok(()),
            false => Err(io::Error::other("the peer's key is no longer in the key folder")),
        }
    }
}

impl<C: DerefMut<Target = ConnectionCommon<S>>, S: SideData> Read for Trusted<C> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // The key may be retired while this waits.
        let len = self.stream.read(buffer)?;
        self.check().map(|()| len)
    }
}

impl<C: DerefMut<Target = ConnectionCommon<S>>, S: SideData> Write for Trusted<C> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.check()?;
        self.stream.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stream.flush()
    }
}
