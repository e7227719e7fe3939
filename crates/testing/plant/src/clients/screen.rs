//! A screen: it polls the same few blocks in turn, each as soon as the last is answered.

use std::io::ErrorKind;

use super::{Site, connect};
use crate::clock::{MICROSECOND, now_ns};
use crate::error::Result;
use crate::layout::Controller;
use crate::records::ClientTotals;
use crate::spec::Blocks;
use crate::traffic::Request;

pub(super) fn run(site: &Site<'_>, controller: &Controller, screen: u8) -> Result<ClientTotals> {
    let model = &site.stations.scenario.spec.clients;
    let address = site.stations.address(site.cell, screen, controller)?;
    let count = u16::from(model.blocks_per_screen);
    let first = if model.blocks == Blocks::Same { 0 } else { u16::from(screen) * count };
    let mut polls = (first..first + count).map(Request::block).cycle();
    let (mut totals, mut transaction) = (ClientTotals::default(), 0_u16);
    while !site.is_over() {
        let Some(mut connection) = connect(address) else { continue };
        for poll in polls.by_ref().take_while(|_| !site.is_over()) {
            transaction = transaction.wrapping_add(1);
            let sent_ns = now_ns();
            let answer = (connection.send(transaction, &poll.head()))
                .and_then(|()| connection.receive(transaction, site.timeout()));
            let round_trip_us = (now_ns().saturating_sub(sent_ns) / MICROSECOND) as u32;
            let read_ns = answer.as_ref().ok().and_then(|a| poll.read_ns(a, controller.number));
            totals.screen_round_trip.record(read_ns.map(|_| round_trip_us));
            totals.stale_answers += u64::from(read_ns.is_some_and(|read_ns| read_ns < sent_ns));
            match answer {
                Ok(answer) if read_ns.is_some() || poll.is_refused_by(&answer) => {}
                Ok(_) => totals.wrong_answers += 1,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(error) => {
                    totals.wrong_answers += u64::from(error.kind() == ErrorKind::InvalidData);
                    break;
                }
            }
        }
    }
    Ok(totals)
}
