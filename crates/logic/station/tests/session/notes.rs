//! A session whose holder is lost, and which an heir carries on from its notes.

use qgate_chain::DropReason;
use qgate_chain::IdStyle::{Counting, Reused};
use qgate_modbus::Span;
use qgate_station::{Dating, LoggedWrite, NotedConnection, Position, Settings};
use qgate_types::{Reply, SocketState};

use crate::rig::{DROPPED, MS, Rig, SETTINGS, Seen, both_clocks, command, poll};

/// A holder, and what a peer has of its notes.
struct Holder {
    rig: Rig,
    peer: NotedConnection,
}

impl Holder {
    fn new(settings: Settings) -> Self {
        Self::of(Rig::new(settings))
    }

    fn of(mut rig: Rig) -> Self {
        rig.session.freshness.dating = Dating::Own;
        assert!(rig.session.can_be_noted());
        let socket = SocketState::of_udp(rig.session.station.address);
        let socket = SocketState { is_udp: false, has_sack: true, ..socket };
        let peer = NotedConnection::new(rig.session.begin_notes(rig.wire.now, socket));
        let mut holder = Self { rig, peer };
        holder.note();
        holder
    }

    fn note(&mut self) {
        let Rig { session, wire, .. } = &mut self.rig;
        session.note(wire.now, wire, |it| self.peer.follow(it));
    }

    fn ask(&mut self, frame: &[u8]) -> Seen {
        let seen = self.rig.ask(frame);
        self.note();
        seen
    }

    fn end(&mut self, request: &Seen, reply: Reply) -> Vec<u8> {
        assert_eq!(self.rig.end(request, reply), [], "a reply has left ahead of its note");
        self.note();
        self.rig.flush()
    }

    fn exchange(&mut self, frame: &[u8]) {
        let seen = self.ask(frame);
        assert_eq!(self.end(&seen, Reply::Answer(seen.pdu[..].into())), frame);
    }

    /// The heir, 30 ms after this node was lost.
    fn heir(&self, logged: &[LoggedWrite]) -> Rig {
        assert!(self.peer.is_whole());
        let mut heir = Rig::new(SETTINGS);
        heir.wire.now = self.rig.wire.now + 30 * MS;
        let notes = (&self.peer, self.rig.wire.now);
        heir.session.inherit(both_clocks(heir.wire.now), notes, logged.to_vec(), 1);
        heir
    }
}

fn logged(number: u32) -> LoggedWrite {
    LoggedWrite { number, index: 7, unit: 1, changes: Span::changed_by(&command(0, 0)[7..]) }
}

/// Each request's id and its age in ms.
fn ages(rig: &mut Rig) -> Vec<(u16, u128)> {
    let seen = Vec::from_iter((0..2).flat_map(|_| rig.read()).map(|it| it.arrived));
    let age = |at| rig.wire.now.since(at).as_millis();
    seen.iter().map(|it| (it.header.transaction, age(it.at.instant))).collect()
}

#[test]
fn a_peer_has_the_last_replies_and_both_numbers_of_a_long_connection() {
    let mut holder = Holder::new(SETTINGS);
    (1..=1000).for_each(|id| holder.exchange(&command(id, 1)));
    let state = holder.peer.socket_at(holder.rig.wire.now);
    assert_eq!(state.sequences, [12_000, 12_000 - 1400]);
    assert!(state.unacknowledged.ends_with(&[command(999, 1), command(1000, 1)].concat()));
    let it = holder.heir(&[]).ask(&command(1001, 1)).arrived;
    assert_eq!((it.header.number, it.style), (1000, Counting));
}

#[test]
fn an_heir_reads_just_the_open_requests_again_each_with_its_age() {
    let mut holder = Holder::new(SETTINGS);
    holder.exchange(&command(1, 1));
    holder.ask(&poll(2, 5));
    holder.rig.wait(3);
    holder.exchange(&poll(3, 6));
    holder.ask(&command(4, 1));
    holder.rig.wait(2);
    assert_eq!(ages(&mut holder.heir(&[])), [(2, 35), (4, 32)]);
}

#[test]
fn only_what_follows_a_long_withheld_acknowledgement_at_once_counts_from_then() {
    for (withheld_ms, gap_ms, age_ms) in [(20, 0, 20), (20, 4, 24), (20, 7, 0), (4, 0, 0)] {
        let mut rig = Rig::new(SETTINGS);
        rig.wait(100);
        rig.ask(&poll(1, 5));
        rig.session.handle_withheld(rig.wire.now, rig.wire.now - withheld_ms * MS);
        rig.wait(gap_ms);
        rig.send(&command(2, 1));
        assert_eq!(ages(&mut rig), [(2, age_ms)]);
    }
}

/// Bug 3126.
#[test]
fn a_write_may_reach_an_heir_until_long_after_the_notes_have_ended() {
    let Holder { mut rig, .. } = Holder::new(SETTINGS);
    rig.session.end_notes(rig.wire.now);
    for (id, ms, is_noted) in [(1, 7, true), (2, 300, false)] {
        rig.wait(ms);
        rig.exchange(&command(id, 1));
        assert_eq!(rig.is_noted, is_noted);
    }
}

/// Bug 3002.
#[test]
fn no_probe_shows_a_station_empty_while_its_bytes_are_unnoted() {
    let mut holder = Holder::new(SETTINGS);
    holder.rig.wire.position = Some(Position::default());
    holder.rig.pause(1000);
    holder.rig.ask(&poll(1, 5));
    let stays_in_doubt = |Rig { session, wire, .. }: &mut Rig| {
        for _ in 0..40 {
            session.prove(wire.now, wire).unwrap();
            (wire.now, wire.state.bare_segments) = (wire.now + MS, wire.probes);
        }
        session.freshness.is_in_doubt()
    };
    assert!(stays_in_doubt(&mut holder.rig));
    holder.note();
    assert!(!stays_in_doubt(&mut holder.rig));
}

#[test]
fn a_write_that_the_notes_lack_is_too_old_to_run_unless_a_copy_dates_it() {
    let mut holder = Holder::new(SETTINGS);
    holder.exchange(&command(1, 1));
    holder.rig.wait(1000);
    for (copied_ms, age_ms) in [(None, 30 + 45), (Some(12), 12)] {
        let mut heir = holder.heir(&[]);
        if let Some(ms) = copied_ms {
            heir.session.date_inherited(0, heir.wire.now - ms * MS);
        }
        heir.send(&command(2, 1));
        assert_eq!(ages(&mut heir), [(2, age_ms)]);
    }
}

#[test]
fn a_frame_that_the_holder_had_begun_to_read_is_dated_by_its_first_byte() {
    let (mut holder, frame) = (Holder::new(SETTINGS), command(1, 1));
    holder.rig.feed(&frame[..5]);
    holder.note();
    let mut heir = holder.heir(&[]);
    heir.session.date_inherited(0, heir.wire.now);
    heir.send(&frame[5..]);
    assert_eq!(ages(&mut heir), [(1, 30)]);
}

#[test]
fn a_logged_write_is_only_awaited_and_the_poll_that_it_has_passed_is_given_up() {
    let mut holder = Holder::new(SETTINGS);
    holder.ask(&poll(1, 0));
    holder.ask(&poll(2, 9));
    let mut heir = holder.heir(&[logged(2)]);
    heir.send(&command(3, 1));
    assert_eq!(Vec::from_iter(ages(&mut heir).into_iter().map(|it| it.0)), [2]);
    assert_eq!(heir.session.outstanding(), 2);
}

#[test]
fn an_heir_knows_the_recent_ids_even_from_before_the_first_note() {
    let mut rig = Rig::new(SETTINGS);
    [5, 9, 7].into_iter().for_each(|id| _ = rig.exchange(&poll(id, 0)));
    assert_eq!(Holder::of(rig).heir(&[]).ask(&poll(9, 0)).arrived.style, Reused);
}

#[test]
fn notes_that_begin_behind_an_open_request_are_whole_once_that_has_ended() {
    let mut rig = Rig::new(SETTINGS);
    let open = rig.ask(&command(1, 1));
    let mut holder = Holder::of(rig);
    assert!(!holder.peer.is_whole());
    holder.end(&open, Reply::Answer(open.pdu[..].into()));
    assert!(holder.peer.is_whole());
}

#[test]
fn no_heir_carries_on_a_connection_whose_id_is_spent() {
    let mut fixed = Holder::new(SETTINGS);
    fixed.exchange(&command(0, 1));
    assert!(fixed.peer.is_whole());
    let dropped = fixed.ask(&command(0, 2));
    fixed.end(&dropped, DROPPED);
    assert!(!fixed.peer.is_whole());

    for tells_of_drops in [false, true] {
        let mut counting = Holder::new(Settings { tells_of_drops, ..SETTINGS });
        (1..20).for_each(|id| counting.exchange(&command(id, 1)));
        let dropped = counting.ask(&command(20, 2));
        counting.end(&dropped, DROPPED);
        assert_eq!(counting.peer.is_whole(), !tells_of_drops);
    }
}

#[test]
fn the_retry_of_a_write_that_the_holder_left_unanswered_may_run_at_the_heir() {
    let mut holder = Holder::new(SETTINGS);
    (1..300).for_each(|id| holder.exchange(&command(id, 1)));
    assert_eq!(holder.heir(&[]).ask(&command(299, 1)).arrived.barred, Some(DropReason::Duplicate));
    let dropped = holder.ask(&command(300, 2));
    holder.end(&dropped, DROPPED);
    assert_eq!(holder.heir(&[]).ask(&command(300, 2)).arrived.barred, None);
}

#[test]
fn a_write_behind_a_withheld_acknowledgement_counts_from_that() {
    let mut rig = Rig::new(SETTINGS);
    rig.wait(100);
    rig.session.freshness.doubt_since(rig.wire.now, rig.wire.now - 30 * MS);
    rig.send(&command(1, 1));
    assert_eq!(ages(&mut rig), [(1, 30)]);
}

#[test]
fn a_reply_that_waits_for_an_earlier_one_needs_no_further_note() {
    let mut holder = Holder::new(SETTINGS);
    holder.ask(&poll(0, 1));
    let second = holder.ask(&command(0, 2));
    holder.rig.end_by(&second, Reply::Answer(second.pdu[..].into()), qgate_types::Instant::NEVER);
    holder.rig.session.send_soon();
    holder.note();
    assert!(!holder.rig.session.has_unnoted_replies());
}

#[test]
fn a_long_run_of_replies_is_noted_in_parts_and_is_whole_only_after_the_last() {
    let mut holder = Holder::new(SETTINGS);
    for it in Vec::from_iter((1..=400).map(|id| holder.ask(&poll(id, 0)))) {
        holder.rig.end_by(&it, Reply::Answer([3; 250][..].into()), qgate_types::Instant::NEVER);
    }
    let (Rig { session, wire, .. }, mut parts) = (&mut holder.rig, Vec::new());
    session.send_soon();
    session.note(wire.now, wire, |it| {
        holder.peer.follow(it);
        parts.push((it.sent.len() <= 8 << 10, holder.peer.is_whole()));
    });
    assert_eq!(parts, [vec![(true, false); 12], vec![(true, true)]].concat());
}
