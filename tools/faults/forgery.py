"""Adds an invented write to the end of a stopped node's history, as docs/reference/formats.md lays it out."""

import hashlib
import json
import struct
import zlib
from pathlib import Path
from signal import SIGSTOP
from typing import Any

from .case import require, within
from .modbus import Device, write
from .plant import CELL, DEVICE, NODES, PATIENCE, Plant

TRUE, INVENTED = 100, 900
COLUMNS, OPS, LENGTHS, WHOLE = 25, 0, 8, 18


def stopped_cell() -> Plant:
    """Its chain has a write of TRUE."""
    Device(DEVICE)
    plant = Plant().start_all()
    require(plant.takes(write(TRUE)), "a healthy cell took no write")
    is_sealed = within(PATIENCE, lambda: _sealed(plant, "a") >= len(_records(plant, "a")), 1)
    require(is_sealed, "the records did not reach the history")
    # A planned stop would add a term to the other copies.
    for node in NODES:
        plant.signal(node, SIGSTOP)
    for node in NODES:
        plant.kill(node)
    return plant


def values(plant: Plant, folder: str) -> list[int]:
    lines = plant.succeed("log", folder, "--format", "jsonl").splitlines()
    return [value for line in lines for value in json.loads(line).get("values", [])]


def forge(plant: Plant, folder: str) -> None:
    """Appends a copy of the true write with the value INVENTED, and an outcome `forwarded`."""
    records = _records(plant, folder)
    bodies = [bytes.fromhex(record["body"]) for record in records]
    body = next(body for body in bodies if body.endswith(write(TRUE)))
    first, when = len(records), int.from_bytes(body[17:25], "big")
    invented = body[:1] + bytes(16) + body[17:].replace(write(TRUE), write(INVENTED))
    outcome = struct.pack(">BQBI", 3, first, 2, 500)
    early_ms = int.from_bytes(body[26:30], "big") if body[25] & 2 else 0

    hashes = [bytes.fromhex(records[-1]["hash"])]
    for added in (invented, outcome):
        hashes.append(hashlib.sha256(hashes[-1] + added).digest())
    block = b"F" + struct.pack(">QIqqQ", first, 2, when - 1000 * early_ms, when, first)
    block += hashes[0] + hashes[2] + hashes[1][:1] + hashes[2][:1] + _packed(invented, outcome)
    with open(_tail(plant, folder), "ab") as tail:
        tail.write(struct.pack(">II", len(block), zlib.crc32(block)) + block)
    require(INVENTED in values(plant, folder), "the forged block is not well formed")


def _records(plant: Plant, folder: str) -> list[Any]:
    raw = plant.succeed("log", folder, "--cell", CELL, "--format", "raw")
    return [json.loads(line) for line in raw.splitlines()]


def _tail(plant: Plant, folder: str) -> Path:
    return plant.folder / folder / "history" / CELL / "tail"


def _sealed(plant: Plant, folder: str) -> int:
    """How many records have left the write-ahead log for the tail's blocks."""
    data, at, end = _tail(plant, folder).read_bytes(), 8, 0
    while at + 21 <= len(data):
        length, _, kind, first, count = struct.unpack_from(">IIcQI", data, at)
        if kind in b"BDEF":
            end = first + count
        at += 8 + length
    return end


def _packed(*bodies: bytes) -> bytes:
    """Short records as whole bytes, in a zstd frame with one uncompressed block."""
    columns = [b""] * COLUMNS
    columns[OPS], columns[LENGTHS] = bytes(len(bodies)), bytes(map(len, bodies))
    columns[WHOLE] = b"".join(bodies)
    content = struct.pack(f">{COLUMNS}I", *map(len, columns)) + b"".join(columns)
    header = struct.pack("<IBI", 0xFD2FB528, 0xA0, len(content))
    return header + (len(content) << 3 | 1).to_bytes(3, "little") + content
