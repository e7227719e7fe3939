"""A TLS receiver that is slow to turn the feed down also takes 0.4 s for each handshake (control: it
takes none).

The right result is that the write reaches it once it is mended.
"""

from ..case import Expect
from .slow_refusal_loses_feed_lines import refuse

BUG, EXPECT = 1337, Expect.SOUND


def run(trigger: bool) -> None:
    refuse(after=2.2, handshake=0.4 if trigger else 0)
