"""A cell that can lose power, of which node a keeps only what it has flushed."""

import fcntl
import os
import shutil
import struct
from signal import SIGSTOP

from .case import folder, shell
from .modbus import Device, Station, write
from .plant import DEVICE, FILE, Plant

# EXT4_IOC_SHUTDOWN, without a flush of the journal.
SHUT_DOWN = (0x8004587D, struct.pack("I", 2))


class Hall:
    def __init__(self) -> None:
        Device(DEVICE)
        self.plant, self.disk, self.sent = Plant(), folder(), 0
        self.data = f"{self.disk}/data"
        shell(f"truncate -s 400M {self.disk}.img; mkfs.ext4 -q -b 4096 {self.disk}.img")
        shell(f"mount {self.disk}.img {self.disk}")

    def start(self, node: str, *settings: str) -> None:
        under = ["env", f"QGATE_MEMO_DIR={self.plant.folder}/memos", *settings]
        self.plant.start(node, self.data if node == "a" else "", under)

    def confirms(self, station: Station) -> bool:
        self.sent += 1
        return station.ask(write(self.sent), 2) == write(self.sent)

    def cut_power(self, loses_cache: bool = True) -> None:
        for node in self.plant.nodes:
            self.plant.signal(node, SIGSTOP)
        if loses_cache:
            handle = os.open(self.disk, os.O_RDONLY)
            fcntl.ioctl(handle, *SHUT_DOWN)
            os.close(handle)
        for node in self.plant.nodes:
            self.plant.kill(node)
        shutil.rmtree(self.plant.folder / "memos")
        shell(f"for _ in $(seq 100); do umount -q {self.disk} && break; sleep 0.1; done")
        shell(f"mount {self.disk}.img {self.disk}")

    def verify(self) -> int:
        """The exit code for a's folder."""
        return self.plant.qgate("verify", FILE, self.data).returncode
