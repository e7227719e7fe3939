#!/usr/bin/env python3
"""Checks a qgate export or proof, or a cell's folder in an archive, using only docs/reference/formats.md.

    verify.py EXPORT [--keys DIR] [--records-only]
    verify.py PROOF --keys DIR
    verify.py ARCHIVE/CELL --keys DIR

It needs the packages `cryptography` and `zstandard`. It exits with 0 if the copy is intact, with 1 if
something contradicts a hash or a signature, and with 2 if records or signatures are missing.
"""

import argparse
import contextlib
import hashlib
import json
import re
import struct
import sys
import tomllib
import zlib
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime, timedelta
from itertools import chain
from pathlib import Path
from typing import Any

import zstandard
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

OUTCOMES, NOTE, BREAK = 3, 6, 27
TERMS = 1, 15, BREAK
WRITES = WRITE_1, WRITE_2, WRITE_3, WRITE_5 = 2, 7, 12, 16
LATE_MARKS = 8, 14
GENESIS, LAYOUT, REVISION, OPENED, CLOSED, RENEWED, DESTINATION = 0, 13, 17, 20, 21, 23, 26
CLOCK_STEP, LOSS_ACCEPTED, RELEASED, RESUMED, PRUNED, UPGRADED = 5, 8, 10, 11, 13, 17
PATH_MAX = 16
BLOCK_RECORDS = 4096
EMPTY_SUMMARY = bytes(37)
FORMATS = range(1, 9)
IN_DOUBT, DROPPED, REPEAT, FIRST_RECEIPT = 0, 1, 6, 16
SEGMENT_RECORDS, UNSIGNED_SECONDS_MAX, SECOND = 1 << 20, 30, 1_000_000
# Where the time lies in each kind of record that has one.
TIME_OFFSETS = dict.fromkeys((2, *range(4, 24), 26), 17) | {1: 9, 15: 9, 27: 9, 13: 1, 17: 1}
OP, SEQUENCE, TIME, TRANSACTION, LENGTH, TARGET, CODE, WAIT = range(0, 16, 2)
PDU_HEADS, PDU_DATA, WHOLE, ORDINAL, SETTLED, OTHERS = 16, 17, 18, 19, 21, 23
KINDS = dict.fromkeys(WRITES, "write") | dict.fromkeys(TERMS, "term")
KINDS |= {0: "genesis", 3: "outcomes", 4: "resend", 5: "refused", 6: "note", 8: "late"}
KINDS |= {9: "address", 10: "members", 11: "exemption", 13: "layout", 14: "maybe_late"}
KINDS |= {17: "revision", 18: "act", 19: "remark", 20: "opened", 21: "closed", 22: "observed"}
KINDS |= {23: "renewed", 26: "destination"}
HEAD = {"node": str, "len": int, "hash": str, "signature": str, "path": [str]}
# The fields that an export's first line may have, and their types. The key `str` stands for any.
MANIFEST: dict[Any, Any] = {
    **dict.fromkeys(("format", "plant", "cell"), str),
    **dict.fromkeys(("released", "lost", "passed", "unguarded"), bool),
    **dict.fromkeys(("break", "records_breaks"), bool),
    **dict.fromkeys(("first", "left_out"), int),
    "keys": {str: [str]},
    "former": {str: int},
    "heads": [HEAD],
    "seal": [HEAD],
    "asked": {"from": str | None, "to": str | None, "start": int | None, "before": int | None},
    "revision": {"number": int, "hash": str},
}
NUMBER, HASH, NAME = "(0|[1-9][0-9]{0,18})", '"[0-9a-f]{64}"', '"[A-Za-z0-9._-]{1,64}"'
LEAF = (
    f'{{"index":{NUMBER},"body":"[0-9a-f]+","salt":{HASH},"place":{NUMBER},'
    rf'"path":\[({HASH},?)*\]}}'
)
SIGNATURE = f'{{"node":{NAME},"key":{HASH},"signature":"[0-9a-f]{{128}}"}}'
# A proof has one spelling, so that it can carry nothing that isn't signed.
PROOF_SPELLING = (
    f'{{"format":"qgate proof 1","plant":"[0-9a-f]+","cell":{NAME},"size":{NUMBER},"root":{HASH},'
    rf'"leaves":\[({LEAF},?)+\],"signatures":\[{SIGNATURE},{SIGNATURE}\]}}(\r?\n)*'
)

# The fields that each format adds to a summary, in the postcard encoding. A number is so many bytes,
# "u" and "i" are integers, a list repeats its item, and a dict has a field for each variant.
PAIR, TEXT, HOST, NOTHING = ("u", "u"), [1], {0: 4, 1: 16}, 0
UNREAD = PAIR, 2, "u"
FATE = dict.fromkeys((0, 1, 3, 4), NOTHING) | {2: {0: NOTHING, 1: PAIR, 2: NOTHING}, 5: 1}
SUMMARY: list[dict[str, Any]] = [
    {"start": ("u", 32, "u"), "origins": [PAIR], "open": [PAIR], "doubts": [PAIR]},
    {
        "members": {0: NOTHING, 1: (TEXT, TEXT, TEXT, "u")},
        "holders": [(HOST, TEXT, "u")],
        "resent": ["u"],
    },
    {"exemptions": [(TEXT, 1, "u")]},
    {
        "layouts": [("u", "u", "u")],
        "unread": ([UNREAD], [UNREAD], {0: NOTHING, 1: ["u"]}),
        "releases": [("i", "i", "u")],
        "ended_at": {0: NOTHING, 1: "i"},
    },
    {
        "salts": 32,
        "revision": {0: NOTHING, 1: ("u", 32, "u")},
        "passages": [("u", PAIR, "u", "u", "u", "i", {0: NOTHING, 1: "u"})],
        "unsettled": ([("u", 16, "u", PAIR, "u", "u", "u", "u", "i", FATE)], TEXT, "u"),
    },
    {
        "destinations": [(TEXT, HOST, "u")],
        "is_whole": 1,
        "steps_back": [("i", "i")],
        "writers": ([("u", "i")], [("u", "i")]),
        "names": ["u"],
    },
    {"records_breaks_from": "u"},
]
RELEASE_SECONDS, RELEASES_MAX, PASSAGES_MAX = 3600, 64, 4096


class NotIntact(Exception):
    """Something contradicts a hash, a signature or the format."""


class NotProved(Exception):
    """Records or signatures are missing."""


@dataclass(frozen=True)
class Record:
    index: int
    body: bytes
    hash: bytes

    def time(self) -> int | None:
        """Microseconds since 1970, if its kind has a time."""
        at = TIME_OFFSETS.get(self.body[0])
        return None if at is None else int.from_bytes(self.body[at : at + 8], "big", signed=True)


@dataclass
class Proof:
    """What the signatures of two nodes cover."""

    length: int = 0
    signed: int = 0
    # How far the signature of any one node reaches.
    reached: int = 0
    first_time: int | None = None
    last_time: int | None = None
    losses: list[int] = field(default_factory=list)
    breaks: list[int] = field(default_factory=list)

    def __str__(self) -> str:
        lines = [f"Intact up to record {self.length - 1}, and signed up to {self.signed - 1}."]
        if self.first_time is not None and self.last_time is not None:
            lines += [f"This proves the time from {utc(self.first_time)} to {utc(self.last_time)}."]
        if self.signed < self.length:
            lines += [
                f"The records from {self.signed} on rest on the word of one node: ignore them."
            ]
        for index in self.breaks:
            lines += [f"BREAK before record {index}: no two nodes ran since the record before."]
        for index in self.losses:
            lines += [f"LOSS ACCEPTED at record {index}: earlier records may be missing."]
        return "\n".join(lines)


@dataclass(frozen=True)
class Head:
    node: str
    length: int
    hash: bytes
    signature: bytes
    # If it shares its signature with other cells' heads, its way to their root.
    path: tuple[bytes, ...] = ()

    def root(self, cell: str) -> bytes:
        leaf = b"qgate head 1" + struct.pack(">Q", self.length) + self.hash + cell.encode()
        node = link(bytes(32), leaf)
        for sibling in self.path:
            node = link(b"\1" * 32, min(node, sibling) + max(node, sibling))
        return node


@dataclass(frozen=True)
class Signers:
    plant: bytes
    cell: str
    keys: dict[str, list[bytes]]
    # The nodes that the cell has moved away from, and how many records each may sign.
    former: dict[str, int]

    def counts(self, head: Head) -> bool:
        """Whether its node still belonged to the cell for those records."""
        return head.length <= self.former.get(head.node, head.length)

    def signed(self, head: Head) -> bool:
        if len(head.path) > PATH_MAX or any(len(sibling) != 32 for sibling in head.path):
            return False
        cell, length, digest = self.cell, head.length, head.hash
        if head.path:
            cell, length, digest = "/heads", 0, head.root(cell)
        names = b"".join(struct.pack(">I", len(n)) + n for n in (self.plant, cell.encode()))
        message = b"qgate head 1" + names + struct.pack(">Q", length) + digest
        for key in self.keys.get(head.node, []):
            try:
                Ed25519PublicKey.from_public_bytes(key).verify(head.signature, message)
            except InvalidSignature:
                continue
            return True
        return False


class Reader:
    """Takes big-endian fields off the front of some bytes."""

    def __init__(self, data: bytes) -> None:
        self.data, self.offset = data, 0

    def take(self, count: int) -> bytes:
        self.offset += count
        if self.offset > len(self.data):
            raise NotIntact("a field is cut short")
        return self.data[self.offset - count : self.offset]

    def unsigned(self, size: int) -> int:
        return int.from_bytes(self.take(size), "big")

    def rest(self) -> bytes:
        return self.take(len(self.data) - self.offset)

    def postcard(self, shape: Any) -> Any:
        """A value of one of the shapes in `SUMMARY`."""
        if isinstance(shape, int):
            return self.take(shape) or None
        if isinstance(shape, tuple):
            return tuple(map(self.postcard, shape))
        value = shift = 0
        while True:
            byte = self.unsigned(1)
            value, shift = value | (byte & 0x7F) << shift, shift + 7
            if byte < 0x80:
                break
        if isinstance(shape, list):
            return [self.postcard(shape[0]) for _ in range(value)]
        if isinstance(shape, dict):
            return self.postcard(shape[value])
        return value if shape == "u" else (value >> 1) ^ -(value & 1)


@dataclass
class Past:
    """What readers take from a summary, which no signature covers."""

    format: int = field(compare=False)
    # Each has its start, its end and the index of its last note.
    releases: list[tuple[int, int, int]]
    ended_at: int | None
    passages: list[Any]
    revision: tuple[int, bytes, int] | None
    layout: tuple[int, int, int] | None
    has_stepped_back: bool = field(compare=False)
    records_breaks_from: int | None

    @staticmethod
    def read(version: int, summary: Reader) -> "Past":
        it = {name: summary.postcard(part[name]) for part in SUMMARY[:version] for name in part}
        layout, has_stepped = [None, *it.get("layouts", [])][-1], bool(it.get("steps_back"))
        releases, passages = it.get("releases", []), it.get("passages", [])
        return Past(
            version,
            releases,
            it.get("ended_at"),
            passages,
            it.get("revision"),
            layout,
            has_stepped,
            it.get("records_breaks_from"),
        )

    def apply(self, record: Record) -> None:
        index, body, kind = record.index, record.body, record.body[0]
        if kind == GENESIS:
            self.format = int.from_bytes(body[1:3])
        elif kind >= DESTINATION or (kind == NOTE and body[25] >= 15):
            self.format = max(self.format, 6)
        elif kind >= 15 or (kind == NOTE and body[25] >= 12):
            self.format = max(self.format, 5)
        if self.records_breaks_from is None and (kind == BREAK or self.format >= 7):
            self.records_breaks_from = index
        if kind == LAYOUT:
            self.format = max(self.format, 4)
            self.layout = int.from_bytes(body[9:17]), int.from_bytes(body[17:21]), index
        elif kind == REVISION:
            self.revision = int.from_bytes(body[9:17]), body[17:49], index
        elif kind in (OPENED, RENEWED, CLOSED):
            self.follow_passage(record)
        elif kind == NOTE:
            topic, text = body[25], body[27 + body[26] :].decode()
            if topic in (RELEASED, RESUMED) and self.format >= 4:
                self.follow_release(record, topic, text)
            elif topic == CLOCK_STEP and self.format >= 6:
                self.has_stepped_back |= bool(re.match(r"the wall clock stepped by -.*[1-9]", text))

    def follow_passage(self, record: Record) -> None:
        fields = Reader(record.body)
        kind, origin = fields.unsigned(1), (fields.unsigned(8), fields.unsigned(8))
        fields.take(8)
        if kind == CLOSED:
            opened = fields.unsigned(8)
            self.passages = [it for it in self.passages if it[0] != opened]
            return
        lease_ms = fields.unsigned(4)
        until = (record.time() or 0) + 1000 * lease_ms
        if kind == RENEWED:
            self.passages = [
                (*it[:3], record.index, lease_ms, max(it[5], until), it[6])
                if it[1][0] == origin[0]
                else it
                for it in self.passages
            ]
            return
        is_udp, is_outbound = fields.unsigned(1), fields.unsigned(1)
        fields.take(4 if fields.unsigned(1) == 4 else 16)
        is_harmless = fields.unsigned(2) in (53, 123, 162, 514) and is_udp and is_outbound
        fields.take(2)
        fields.take(fields.unsigned(1))
        name = 0xCBF29CE484222325
        for byte in fields.take(fields.unsigned(1)):
            name = (name ^ byte) * 0x100000001B3 % 2**64
        new = record.index, origin, is_udp, record.index, lease_ms, until
        self.passages = [*self.passages, (*new, None if is_harmless else name)][-PASSAGES_MAX:]

    def follow_release(self, note: Record, topic: int, text: str) -> None:
        def join(some: list[tuple[int, int, int]]) -> tuple[int, int, int]:
            starts, ends, notes = zip(*some, strict=True)
            return min(starts), max(ends), max(notes)

        time, known = note.time() or 0, self.releases
        if topic == RESUMED:
            known = [(a, min(b, time) if a <= time else b, last) for a, b, last in known]
            if not text.startswith("the cell's removal ended"):
                self.ended_at = time if self.ended_at is None else max(self.ended_at, time)
        start = min(time, next(times_in(text), time))
        end = time + (RELEASE_SECONDS * SECOND if topic == RELEASED else 0)
        met = [it for it in known if it[0] <= end and start <= it[1]]
        known = sorted([join([(start, end, note.index), *met]), *set(known) - set(met)])
        if len(known) > RELEASES_MAX:
            at = min(range(1, len(known)), key=lambda at: abs(known[at][0] - known[at - 1][1]))
            known[at - 1 : at + 1] = [join(known[at - 1 : at + 1])]
        self.releases = known


@dataclass
class Flow:
    kind: int
    incarnation: bytes
    # The bytes between the time and the ordinal, and between that and the transaction id.
    fixed: tuple[bytes, bytes]
    ordinal: int | None
    transaction: int


def read_write(kind: int, fields: Reader) -> tuple[Flow, int, int]:
    """Takes all before a write's PDU, and returns its flow, sequence number and time."""
    incarnation = fields.take(8)
    sequence, time = fields.unsigned(8), fields.unsigned(8)
    start = fields.offset
    if fields.unsigned(1) & 2:  # flags, and then retry_of or early_ms
        fields.take(8 if kind == WRITE_1 else 4)
    fields.take(4 if kind == WRITE_5 else 0)  # the session's number
    before = fields.data[start : fields.offset]
    ordinal = fields.unsigned(4) if kind == WRITE_5 else None
    start = fields.offset
    if kind == WRITE_5 and fields.unsigned(1) & 128:  # style, and then a certificate
        fields.take(fields.unsigned(1))
        fields.take(fields.unsigned(1))
    fields.take(6 if fields.unsigned(1) == 4 else 18)  # station
    if kind in (WRITE_3, WRITE_5):
        fields.take(fields.unsigned(1))  # the station's name
    fields.take(fields.unsigned(1) + 1)  # controller and unit
    fixed = before, fields.data[start : fields.offset]
    return Flow(kind, incarnation, fixed, ordinal, fields.unsigned(2)), sequence, time


class Columns:
    """Rebuilds the bodies of one block."""

    def __init__(self, packed: bytes, width: int) -> None:
        plain = Reader(zstandard.decompress(packed))
        lengths = [plain.unsigned(4) if column < width else 0 for column in range(25)]
        self.columns = [Reader(plain.take(length)) for length in lengths]
        self.flows: list[Flow] = []
        self.sequences: dict[bytes, int] = {}
        self.time = self.target = 0

    def body(self) -> bytes:
        op = self.number(OP)
        if op == 0:
            body = self.whole()
            if body[0] in WRITES:
                self.start_flow(body)
            return body
        if op <= 2:
            count = 1 if op == 1 else self.number(CODE)
            return bytes([OUTCOMES]) + b"".join(self.statement() for _ in range(count))
        return self.write(self.flows[op - 3])

    def start_flow(self, body: bytes) -> None:
        flow, sequence, self.time = read_write(body[0], Reader(body[1:]))
        self.sequences[flow.incarnation] = sequence
        self.flows.append(flow)

    def write(self, flow: Flow) -> bytes:
        sequence = (self.sequences[flow.incarnation] + self.number(SEQUENCE)) % 2**64
        self.sequences[flow.incarnation] = sequence
        self.time = (self.time + self.signed(TIME)) % 2**64
        step, ordinal = self.number(TRANSACTION), b""
        flow.transaction = (flow.transaction + step) % 2**16
        if flow.ordinal is not None:
            flow.ordinal = (flow.ordinal + (self.number(ORDINAL) or step + 1) - 1) % 2**32
            ordinal = struct.pack(">I", flow.ordinal)
        length = self.number(LENGTH)
        pdu = self.columns[PDU_HEADS].take(min(length, 6))
        pdu += self.columns[PDU_DATA].take(length - len(pdu))
        start = struct.pack(">B8sQQ", flow.kind, flow.incarnation, sequence, self.time)
        return start + ordinal.join(flow.fixed) + struct.pack(">H", flow.transaction) + pdu

    def statement(self) -> bytes:
        code = self.number(CODE)
        if code < 63:
            return self.outcome(code)
        index, others = (self.target + self.signed(SETTLED)) % 2**64, self.number(OTHERS)
        if code == 63:
            return struct.pack(">QBQ", index, REPEAT, (index - others) % 2**64)
        return struct.pack(">QBI", index, FIRST_RECEIPT + code - 64, others)

    def outcome(self, code: int) -> bytes:
        self.target = (self.target + self.signed(TARGET)) % 2**64
        index = struct.pack(">Q", self.target)
        if code >= 3:
            return index + (b"\0" if code == 3 else bytes([1, code - 4]))
        wait = self.number(WAIT)
        if code != 1:
            return index + struct.pack(">BI", 2 + code, wait)
        answer = self.whole()
        layout, kind = (">BIB", 3) if len(answer) < 256 else (">BIH", 5)
        return index + struct.pack(layout, kind, wait, len(answer)) + answer

    def whole(self) -> bytes:
        return self.columns[WHOLE].take(self.number(LENGTH))

    def signed(self, column: int) -> int:
        value = self.number(column)
        return (value >> 1) ^ -(value & 1)

    def number(self, column: int) -> int:
        byte = self.columns[column].unsigned(1)
        value, shift = byte & 0x7F, 7
        while byte & 0x80:
            byte = self.columns[column + 1].unsigned(1)
            value, shift = value | (byte & 0x7F) << shift, shift + 7
        return value


def utc(micros: int) -> str:
    return (
        f"{datetime.fromtimestamp(0, UTC) + timedelta(microseconds=micros):%Y-%m-%dT%H:%M:%S.%fZ}"
    )


def times_in(text: str) -> Iterator[int]:
    for word in re.split("[ ,]", text):
        # A time without a zone can't be subtracted.
        with contextlib.suppress(ValueError, TypeError):
            since = datetime.fromisoformat(word) - datetime.fromtimestamp(0, UTC)
            yield since // timedelta(microseconds=1)


def link(prev: bytes, body: bytes) -> bytes:
    return hashlib.sha256(prev + body).digest()


def frames(data: bytes, kinds: bytes) -> Iterator[Reader]:
    """The contents of the frames of these kinds. Each begins with its kind."""
    file = Reader(data)
    while file.offset < len(data):
        length, checksum = file.unsigned(4), file.unsigned(4)
        content = file.take(length)
        if zlib.crc32(content) != checksum:
            raise NotIntact("a frame fails its checksum")
        if content[0] in kinds:
            yield Reader(content)


def check_start(data: bytes, skipped: int, first: int) -> None:
    """A file begins with its only summary, which is empty at the chain's start."""
    starts = list(frames(data, b"S"))
    if len(starts) != 1 or data[8:9] != b"S":
        raise NotIntact(f"a file of the segment at record {first} has no proper start")
    if first == 0 and starts[0].rest() != b"S" + b"\1" * skipped + EMPTY_SUMMARY:
        raise NotIntact("the chain's first file claims a past")


def parts(folder: Path, length: int) -> Iterator[bytes]:
    """The frames of the parts that go on from a segment's start at `length`, with no gap."""
    files = {(int(p.stem[:16]), int(p.stem[17:])): p for p in folder.glob("*-*.part")}
    first = length
    while later := [span for span in files if span[1] > length]:
        joining = [(end, start) for start, end in later if first <= start <= length]
        if not joining:
            raise NotProved(f"record {length} is missing")
        length, start = max(joining)
        data = files[start, length].read_bytes()
        if not data.startswith(b"qgatePT1"):
            raise NotIntact(f"{files[start, length].name} is not a part")
        check_start(data[8:], 1, first)
        firsts = [int.from_bytes(block.data[1:9]) for block in frames(data[8:], b"BDEF")]
        if firsts != list(range(start, length, BLOCK_RECORDS)):
            raise NotIntact(f"{files[start, length].name} has other blocks than its name says")
        yield data[8:]


@dataclass(frozen=True)
class Start:
    """Where a pruned archive was noted to begin, and the hash of the records before."""

    first: int = 0
    prev: bytes = bytes(32)
    words: str = ""
    # The note's index and body, if only retired keys vouch for it.
    doubted: tuple[int, bytes] | None = None


def read_start(folder: Path, key_folder: Path) -> Start:
    files = [path for path in folder.glob("*.start") if int(path.stem) < sealed_length(folder)]
    if not files:
        return Start()
    proof = read_proof(max(files), key_folder, int(max(files).stem))
    note = Reader(bytes.fromhex(proof["leaves"][0]["body"]))
    kind, _, topic = note.unsigned(1), note.take(24), note.unsigned(1)
    if (kind, topic, proof["cell"]) != (NOTE, PRUNED, folder.resolve().name):
        raise NotIntact(f"{max(files).name} proves another record")
    note.take(note.unsigned(1))  # the node's name
    first, prev, words = note.rest().decode().split(" ", 2)
    if int(first) != int(max(files).stem):
        raise NotIntact(f"{max(files).name} proves another record")
    doubted = proof["leaves"][0]["index"], note.data
    is_doubted = has_only_retired_keys(proof, key_folder)
    return Start(int(first), bytes.fromhex(prev), words, doubted if is_doubted else None)


def is_noted(folder: Path, start: Start, signers: Signers, retired: set[bytes]) -> bool:
    """Whether an archive whose heads all agree has the doubted note, under a key still in use."""
    notes = (it for it in archived_records(folder, start) if (it.index, it.body) == start.doubted)
    keys = {node: list(set(keys) - retired) for node, keys in signers.keys.items()}
    note, current = next(notes, None), replace(signers, keys=keys)
    heads = (it for it in archived_heads(folder, start.first) if note and it.length > note.index)
    return any(current.counts(it) and current.signed(it) for it in heads)


def sealed_length(folder: Path) -> int:
    return max((int(path.stem) + SEGMENT_RECORDS for path in folder.glob("*.seg")), default=0)


def archived_blocks(folder: Path, start: int) -> Iterator[Reader]:
    for first in range(start, sealed_length(folder), SEGMENT_RECORDS):
        path = folder / f"{first:016}.seg"
        if not path.exists():
            raise NotProved(f"record {first} is missing")
        data = path.read_bytes()
        if not data.startswith(tuple(b"qgateSG%d" % version for version in FORMATS)):
            raise NotIntact(f"{path.name} is not a segment")
        check_start(data[8:], 0, first)
        yield from frames(data[8:], b"BDEF")
    # Each part begins with a longer copy of the block in which the one before ends.
    growing = parts(folder, sealed_length(folder))
    yield from {b.data[1:9]: b for part in growing for b in frames(part, b"BDEF")}.values()


def scope_of(records: list[Record]) -> bytes:
    """What a block must say of its records, since a search skips it on that word."""
    earliest, latest, lowest = 2**63 - 1, -(2**63), 2**64 - 1
    for record in records:
        body, time = record.body, record.time()
        if body[0] == OUTCOMES:
            lowest = min([lowest, *(index for index, _, _ in statements(body))])
        elif body[0] in LATE_MARKS:
            lowest = min(lowest, int.from_bytes(body[25:33], "big"))
        if time is not None:
            is_early = body[0] in WRITES[1:] and body[25] & 2
            early_ms = int.from_bytes(body[26:30], "big") if is_early else 0
            earliest, latest = min(earliest, time - 1000 * early_ms), max(latest, time)
    return struct.pack(">qqQ", max(earliest, -(2**63)), latest, lowest)


def archived_records(folder: Path, start: Start) -> Iterator[Record]:
    length, head = start.first, start.prev
    for block in archived_blocks(folder, start.first):
        width = 25 if block.take(1) == b"F" else 19
        first, count, scope = block.unsigned(8), block.unsigned(4), block.take(24)
        prev, last, checks = block.take(32), block.take(32), block.take(count)
        if (first, prev) != (length, head):
            raise NotIntact(f"record {length} doesn't follow from the one before")
        columns, records = Columns(block.rest(), width), []
        for check in checks:
            body = columns.body()
            length, head = length + 1, link(head, body)
            if head[0] != check or (length == first + count and head != last):
                raise NotIntact(f"record {length - 1} doesn't have its hash")
            records.append(Record(length - 1, body, head))
        if any(column.rest() for column in columns.columns):
            raise NotIntact(f"the block at record {first} has more than its records")
        if scope != scope_of(records):
            raise NotIntact(f"the block at record {first} misstates its times or its outcomes")
        yield from records


def with_summaries_checked(folder: Path, records: Iterable[Record]) -> Iterator[Record]:
    """Holds each segment's summary against the records before it, unless those were pruned."""
    past = None
    for record in records:
        if record.index % SEGMENT_RECORDS == 0:
            segment = folder / f"{record.index:016}.seg"
            files = [segment.read_bytes()] if segment.exists() else []
            starts = [(int(it[7:8]), next(frames(it[8:], b"S")).data[1:]) for it in files] or [
                (start.data[1], start.data[2:])
                for part in parts(folder, record.index)
                for start in frames(part, b"S")
            ]
            for stated in (Past.read(version, Reader(data)) for version, data in starts):
                past = past or stated
                if stated != past or past.has_stepped_back > stated.has_stepped_back:
                    raise NotIntact(f"the summary at record {record.index} misstates the past")
        if past and record.body[0] != OUTCOMES:
            past.apply(record)
        yield record


def archived_heads(folder: Path, start: int) -> Iterator[Head]:
    sealed = sealed_length(folder)
    # A file of heads is copied just before its segment.
    files = [path for path in sorted(folder.glob("*.heads")) if start <= int(path.stem) < sealed]
    end = max((path.stem[17:] for path in folder.glob("*-*.part")), default="")
    for late in folder.glob(f"{end}.late") if end > f"{sealed:016}" else []:
        try:
            _, _, *_ = frames(late.read_bytes(), b"HJ")
        except (NotIntact, ValueError):
            raise NotIntact(f"{late.name} is damaged, or has lost one of its two heads") from None
        files.append(late)
    for data in chain((path.read_bytes() for path in files), parts(folder, sealed)):
        for head in frames(data, b"HJ"):
            is_joint = head.take(1) == b"J"
            length, digest, signature = head.unsigned(8), head.take(32), head.take(64)
            path = tuple(head.take(32) for _ in range(head.unsigned(1) if is_joint else 0))
            yield Head(head.rest().decode(), length, digest, signature, path)


def busy_seconds(records: Iterable[Record]) -> int:
    """In how many seconds the records show writes as forwarded, even if the nodes' clocks differ."""
    waiting: dict[int, tuple[bytes, int]] = {}
    clocks: dict[bytes, int] = {}
    seconds, passed = set[int](), 0
    for record in records:
        if record.body[0] in WRITES:
            waiting[record.index] = record.body[1:9], record.time() or 0
        for index, code, _ in outcomes(record.body) if record.body[0] == OUTCOMES else []:
            if code == IN_DOUBT or index not in waiting:
                continue
            clock, time = waiting.pop(index)
            if code == DROPPED:
                continue
            seconds.add(time // SECOND)
            if abs(clocks[clock] - time) >= SECOND if clock in clocks else len(clocks) == 3:
                passed, clocks = passed + 1, {}
            clocks.setdefault(clock, time)
    return min(len(seconds), passed + 1)


def check_archive(folder: Path, key_folder: Path) -> Proof:
    signers = read_keys(key_folder, folder.resolve().name)
    start = read_start(folder, key_folder)
    records = with_summaries_checked(folder, archived_records(folder, start))
    proof = prove(records, archived_heads(folder, start.first), signers)
    print("Only `qgate verify` checks an archive's outlines and revisions too.")
    if start.doubted and not is_noted(folder, start, signers, retired_keys(key_folder)):
        raise NotProved("only retired keys vouch for the prune; run `qgate archive`")
    if start.first:
        print(f"PRUNED before record {start.first}: {start.words!r}")
    if proof.reached < proof.length:
        raise NotProved(f"no signature covers the records from {proof.reached} on")
    if proof.signed < proof.length:
        unsigned = (it for it in archived_records(folder, start) if it.index >= proof.signed)
        if busy_seconds(unsigned) > UNSIGNED_SECONDS_MAX:
            raise NotProved(f"from {proof.signed} on, the records lack two nodes' signatures")
    return proof


def parse_line(line: str) -> Any:
    """Refuses a field that is given twice, since readers differ in which they take."""

    def unique(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
        if len(dict(pairs)) < len(pairs):
            raise NotIntact("a line has one of its fields twice")
        return dict(pairs)

    return json.loads(line, object_pairs_hook=unique)


def has_shape(value: Any, shape: Any) -> bool:
    if isinstance(shape, dict):
        return isinstance(value, dict) and all(
            has_shape(value[key], shape.get(key, shape.get(str, ()))) for key in value
        )
    if isinstance(shape, list):
        return isinstance(value, list) and all(has_shape(it, shape[0]) for it in value)
    return isinstance(value, shape)


def exported_records(first: int, lines: Iterable[str], extras: set[str]) -> Iterator[Record]:
    head = None
    for index, line in enumerate(filter(str.strip, lines), first):
        if not line.endswith(("}", "\n")):
            raise NotProved(f"the records from {index} on are missing")
        record = parse_line(line)
        if record.keys() - extras != {"index", "kind", "prev", "body", "hash"}:
            raise NotIntact(f"record {index} has other fields than an export's")
        prev = bytes.fromhex(record["prev"])
        if repr(record["index"]) != str(index) or head not in (None, prev):
            raise NotIntact(f"record {index} doesn't follow from the one before")
        body = bytes.fromhex(record["body"])
        head = link(prev, body)
        if head.hex() != record["hash"]:
            raise NotIntact(f"record {index} doesn't have its hash")
        if record["kind"] != KINDS[body[0]]:
            raise NotIntact(f"record {index} is of another kind than its line says")
        yield Record(index, body, head)


def outcomes(body: bytes) -> Iterator[tuple[int, int, int | None]]:
    """Each outcome's index and code, and its wait if the write was forwarded."""
    return (it for it in statements(body) if it[1] < REPEAT)


def statements(body: bytes) -> Iterator[tuple[int, int, int | None]]:
    fields = Reader(body[1:])
    while fields.offset < len(fields.data):
        index, code = fields.unsigned(8), fields.unsigned(1)
        if code >= REPEAT:
            fields.take(8 if code == REPEAT else 4)
            yield index, code, None
            continue
        fields.take(1 if code == DROPPED else 0)
        yield index, code, fields.unsigned(4) if code > DROPPED else None
        fields.take(fields.unsigned({3: 1, 5: 2}.get(code, 0)))


def logged_by(record: Record, arrivals: dict[int, int | None]) -> int | None:
    """A moment by which all records before those in `arrivals` were logged, if this shows one."""
    if record.body[0] in TERMS:
        return record.time()
    if record.body[0] in WRITES:
        arrivals[record.index] = record.time()
    elif record.body[0] == OUTCOMES:
        for index, _, wait in outcomes(record.body):
            arrival = arrivals.pop(index, None)
            if arrival is not None and wait is not None:
                return arrival + wait
    return None


def is_false(head: Head, signers: Signers, listed: Signers | None) -> bool:
    """Whether a head that fits none of its node's keys can't just have a newer one."""
    anyone = replace(signers, keys={head.node: list(chain(*signers.keys.values()))})
    return anyone.signed(head) or (listed is not None and not listed.signed(head))


def prove(
    records: Iterable[Record],
    heads: Iterable[Head],
    signers: Signers,
    listed: Signers | None = None,
) -> Proof:
    """Holds the records against the heads. `listed` has the keys that the copy itself gives."""
    waiting = sorted(heads, key=lambda head: -head.length)
    proof, time = Proof(), None
    start, arrivals = None, dict[int, int | None]()
    # The longest that a write from before the first record is known to have waited.
    first, lag = None, 0
    # Each node's longest head, and the times at which the records below it start and end.
    longest: dict[str, tuple[int, int | None, int | None]] = {}
    # The same lengths for the nodes that had left the cell by then.
    departed: dict[str, int] = {}
    unknown = None
    for record in records:
        proof.length, time = record.index + 1, record.time() or time
        start = start or logged_by(record, arrivals)
        first = record.index if first is None else first
        if first and record.body[0] == OUTCOMES:
            lag = max([lag, *(wait or 0 for of, _, wait in outcomes(record.body) if of < first)])
        if record.body[0] == NOTE and record.body[25] == LOSS_ACCEPTED:
            proof.losses.append(record.index)
        if record.body[0] == NOTE and record.body[25] == UPGRADED:
            raised = re.fullmatch(rb"level (\d+)", record.body[27 + record.body[26] :])
            if raised and int(raised[1]) > FORMATS[-1]:
                raise NotProved(
                    f"record {record.index} begins a format that needs a newer verifier"
                )
        if record.body[0] == BREAK:
            proof.breaks.append(record.index)
        while waiting and waiting[-1].length <= proof.length:
            head = waiting.pop()
            if not signers.counts(head) and signers.signed(head):
                departed[head.node] = head.length
                continue
            agrees = (head.length, head.hash) == (proof.length, record.hash)
            if agrees and signers.signed(head):
                longest[head.node] = proof.length, start and start + lag, time
            elif agrees and not is_false(head, signers, listed):
                unknown = head.node
            else:
                raise NotIntact(f"{head.node!r} didn't sign these first {head.length} records")
    if any(map(signers.counts, waiting)):
        raise NotProved(f"the records from {proof.length} on are missing")
    if unknown is not None:
        raise NotProved(f"the signature of {unknown!r} fits none of these keys; get current ones")
    if len(longest) < 2:
        raise NotProved("the records lack the signatures of two nodes")
    proof.signed, start, time = sorted(longest.values(), key=lambda reach: reach[0])[-2]
    proof.reached = max(reach[0] for reach in longest.values())
    # A reader without keys goes by the heads of any two nodes.
    claims = {node: reach[0] for node, reach in longest.items()} | departed
    if sum(length > proof.signed for length in claims.values()) >= 2:
        raise NotProved(f"only a former node's head makes record {proof.signed} look signed")
    if start is not None and time is not None:
        proof.first_time, proof.last_time = start, max(start, time)
    return proof


def key_lines(folder: Path) -> dict[str, str]:
    """What each node's `.pub` file has, and what the list of a bundle or a revision has of it."""
    lines = {path.stem: path.read_text() for path in folder.glob("*.pub")}
    for path in folder.glob("public-keys"):
        for key, node in re.findall("(.*) of (.*)", path.read_text()):
            lines[node] = f"{lines.get(node, '')}\n{key}"
    return lines


def retired_keys(folder: Path) -> set[bytes]:
    listed = " ".join(key_lines(folder).values())
    return set(map(bytes.fromhex, re.findall(r"([0-9a-fA-F]{64})\s+retired", listed)))


def has_only_retired_keys(proof: Any, folder: Path) -> bool:
    return {bytes.fromhex(it["key"]) for it in proof["signatures"]} <= retired_keys(folder)


def read_keys(folder: Path, cell: str) -> Signers:
    keys = {
        node: [bytes.fromhex(word) for word in lines.split() if len(word) == 64]
        for node, lines in key_lines(folder).items()
    }
    roster = folder / "roster"
    cells = tomllib.loads(roster.read_text())["cells"] if roster.exists() else {}
    by_name = {name.lower(): placement for name, placement in cells.items()}
    if cell.lower() not in by_name:
        print("The roster lacks this cell, so any two of the plant's nodes count.")
    placement = by_name.get(cell.lower(), {"nodes": list(keys)})
    former = placement.get("former", {})
    keys = {node: keys[node] for node in keys if node in placement["nodes"] or node in former}
    return Signers(bytes.fromhex((folder / "plant.id").read_text()), cell, keys, former)


def read_head(line: Any) -> Head:
    digest, signature = bytes.fromhex(line["hash"]), bytes.fromhex(line["signature"])
    path = tuple(map(bytes.fromhex, line.get("path", [])))
    return Head(line["node"], line["len"], digest, signature, path)


def check_seal(manifest: Any, signers: Signers, listed: Signers) -> None:
    """Holds what the first line says of the chain outside the export against two nodes' word."""
    context = [
        manifest["first"],
        *map(manifest.get("asked", {}).get, ("from", "to", "start", "before")),
        manifest.get("left_out", 0),
        *(manifest.get(hole, False) for hole in ("released", "lost", "passed", "unguarded")),
        manifest.get("revision", {}).get("number"),
        manifest["revision"]["hash"].removeprefix("0x") if "revision" in manifest else None,
    ]
    end = min(map(read_head, manifest["heads"]), key=lambda head: head.length)
    digest = link(end.hash, json.dumps(context, separators=(",", ":")).encode())
    if any(flags := [manifest.get(flag, False) for flag in ("break", "records_breaks")]):
        digest = link(digest, bytes(flags))
    signers, listed = (replace(it, cell=f"/export/{it.cell}") for it in (signers, listed))
    first, second = seal = list(map(read_head, manifest["seal"]))
    if not all((it.length, it.hash) == (end.length, digest) and listed.signed(it) for it in seal):
        raise NotIntact("the export's first line has been changed")
    if not all(signers.counts(it) and signers.signed(it) for it in seal):
        raise NotProved("these keys don't show that the cell's nodes sealed it; get current ones")
    if set(signers.keys[first.node]) & set(signers.keys[second.node]):
        raise NotProved("both signatures of its seal are one node's")


def check_export(path: Path, key_folder: Path | None, records_only: bool) -> Proof:
    with path.open(encoding="utf-8-sig", errors="replace", newline="\n") as lines:
        try:
            manifest = parse_line(next(filter(str.strip, lines), ""))
        except json.JSONDecodeError:
            raise NotProved("its first line is cut short, or is not JSON in UTF-8") from None
        if manifest["format"] not in [f"qgate export {version}" for version in FORMATS]:
            raise NotProved("this is not an export of a known version")
        keys = {node: list(map(bytes.fromhex, keys)) for node, keys in manifest["keys"].items()}
        plant, former = bytes.fromhex(manifest["plant"]), manifest.get("former", {})
        signers = listed = Signers(plant, manifest["cell"], keys, former)
        if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}", signers.cell):
            raise NotIntact(f"{signers.cell!r} can't be a cell's name")
        if key_folder:
            signers = read_keys(key_folder, signers.cell)
            if signers.plant != plant:
                raise NotProved("the export belongs to another plant than these keys")
        else:
            print("Compare these keys with the plant's own:", json.dumps(manifest["keys"]))
            print(
                f"They must be those of cell {signers.cell}, with the former nodes",
                json.dumps(former),
            )
        heads = list(map(read_head, manifest["heads"]))
        used = [set(signers.keys.get(head.node, [])) for head in heads]
        is_older = manifest["format"] in ("qgate export 3", "qgate export 4")
        extras = {"tags", "earlier_values"} if is_older else set()
        if len(heads) > 2 or not has_shape(
            manifest, MANIFEST | ({"tags": object} if is_older else {})
        ):
            raise NotIntact("the export's first line has been changed")
        for time in filter(None, map(manifest.get("asked", {}).get, ("from", "to"))):
            datetime.fromisoformat(time)
        if is_older:
            print("Nobody has signed any tags or old values in this export, so ignore them.")
        # Two names for one key are one signer.
        has_one_key = len(used) == 2 and used[0] & used[1]
        heads = [h for h in heads[: 1 if has_one_key else 2] if h.node in signers.keys]
        proof = prove(exported_records(manifest["first"], lines, extras), heads, signers, listed)
    if proof.reached < proof.length:
        raise NotIntact(f"record {proof.reached} was added after the last signature")
    if "seal" in manifest:
        check_seal(manifest, signers, listed)
    else:
        print(
            "An export with NO SEAL proves only its records: it can't show that no release, loss or",
            "passed connection reached into its time, or which tags were in force.",
        )
        if not records_only:
            raise NotProved("it has no seal; if its records are all you need, add --records-only")
    return proof


def climb(leaf: bytes, place: int, size: int, path: list[bytes]) -> bytes:
    """The root that a path leads to in a tree of RFC 6962."""
    if not 0 <= place < size or (size == 1) != (not path):
        raise NotIntact("a path doesn't fit its place in the tree")
    if size == 1:
        return leaf
    left = 1 << (size - 1).bit_length() - 1
    if place < left:
        return link(b"\1", climb(leaf, place, left, path[:-1]) + path[-1])
    return link(b"\1", path[-1] + climb(leaf, place - left, size - left, path[:-1]))


def in_words(body: bytes) -> str:
    """What a leaf of a proof says."""
    if body[0] == OUTCOMES:
        index, code, _ = next(outcomes(body))
        return f"write {index} was {['in doubt', 'dropped', 'forwarded'][min(code, 2)]}"
    if body[0] not in WRITES:
        return f"kind {body[0]}, with the body {body.hex()}"
    fields = Reader(body[1:])
    flow, _, time = read_write(body[0], fields)
    return f"a write at {utc(time)} to unit {flow.fixed[1][-1]}, with the PDU {fields.rest().hex()}"


def is_proof(path: Path) -> bool:
    if not path.is_file():
        return False
    with path.open("rb") as file:
        return re.sub(rb"[^A-Za-z]", b"", file.read(128)).startswith(b"formatqgateproof")


def read_proof(path: Path, key_folder: Path, start: int = 2**64) -> Any:
    """The fields of a proof that has passed. Any node that held the cell at `start` may sign it."""
    text = path.read_bytes().decode("utf-8-sig")
    if not re.fullmatch(PROOF_SPELLING, text):
        raise NotIntact("it is not a proof just as `qgate prove` printed it")
    proof = json.loads(text)
    signers = read_keys(key_folder, proof["cell"])
    if signers.plant.hex() != proof["plant"]:
        raise NotProved("the proof belongs to another plant than these keys")
    root, size, leaves = bytes.fromhex(proof["root"]), proof["size"], proof["leaves"]
    for leaf in leaves:
        salted = b"\0" + bytes.fromhex(leaf["salt"]) + struct.pack(">Q", leaf["index"])
        digest = link(salted, bytes.fromhex(leaf["body"]))
        if climb(digest, leaf["place"], size, list(map(bytes.fromhex, leaf["path"]))) != root:
            raise NotIntact(f"record {leaf['index']} is not in the tree")
    places = struct.pack(f">{len(leaves) + 1}Q", size, *(leaf["place"] for leaf in leaves))
    former = {node: until for node, until in signers.former.items() if until < start}
    signers, heads = replace(signers, cell=f"/proof/{signers.cell}", former=former), []
    for signed in proof["signatures"]:
        node, signature = signed["node"], bytes.fromhex(signed["signature"])
        heads.append(Head(node, leaves[-1]["index"] + 1, link(root, places), signature))
        if not replace(signers, keys={node: [bytes.fromhex(signed["key"])]}).signed(heads[-1]):
            raise NotIntact(f"the signature of {node!r} is false")
    for head in heads:
        if not (signers.counts(head) and signers.signed(head)):
            raise NotProved(f"these keys don't show that {head.node!r} signed it for the cell")
    first, second = (signed["node"] for signed in proof["signatures"])
    if set(signers.keys[first]) & set(signers.keys[second]):
        raise NotIntact("both signatures are one node's")
    return proof


def check_proof(path: Path, key_folder: Path) -> str:
    proof = read_proof(path, key_folder)
    if has_only_retired_keys(proof, key_folder):
        raise NotProved("both of its keys have been retired; ask for a new proof")
    (first, second), leaves = (signed["node"] for signed in proof["signatures"]), proof["leaves"]
    lines = [f"Record {it['index']}: {in_words(bytes.fromhex(it['body']))}." for it in leaves]
    return "\n".join([f"Intact, and signed by {first} and {second} of {proof['cell']}.", *lines])


def main() -> int:
    parser = argparse.ArgumentParser(description="Check a qgate export, proof or archive.")
    parser.add_argument("path", type=Path, help="an export, a proof, or a cell's archived folder")
    parser.add_argument("--keys", type=Path, help="a folder with plant.id and the NODE.pub files")
    parser.add_argument("--records-only", action="store_true", help="accept an unsealed export")
    args = parser.parse_args()
    if (args.path.is_dir() or is_proof(args.path)) and not args.keys:
        parser.error("a proof or an archive carries no keys; give --keys")
    proof: Proof | str
    try:
        if args.path.is_dir():
            proof = check_archive(args.path, args.keys)
        elif is_proof(args.path):
            proof = check_proof(args.path, args.keys)
        else:
            proof = check_export(args.path, args.keys, args.records_only)
    except OSError as error:
        parser.error(str(error))
    except NotProved as error:
        print(f"NOT PROVED: {error}")
        return 2
    except (NotIntact, ValueError, LookupError, TypeError, zstandard.ZstdError) as error:
        print(f"NOT INTACT: {error}")
        return 1
    print(proof)
    return 0


if __name__ == "__main__":
    sys.exit(main())
