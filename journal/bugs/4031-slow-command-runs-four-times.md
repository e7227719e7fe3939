# 4031: a slow command runs four times, and an idle UDP station's resend twice

## Found by
A model that had written none of the product, on real processes of 0.7.0, with no fault.

## A command that takes 1.3 s
modbus-serial's server answered reads while it worked on a command. Each of pymodbus's four tries ran, where a cable runs one.

**Cause.** The line took the answer to its probe, at 1 s, for proof that the write would never be answered, and the chain got the receipt `timed_out` at once. The true answer came 0.3 s later, and took nothing back.

**Fix.** That proof only shows that no answer has come so far. The leader now keeps it to itself, and gives the receipt when a resend is judged. A late answer withdraws it, and the line gives no more such proofs on that connection.
A statement that revokes a receipt would have done too, but it needs a new format, and is lost with a leader just when it matters. An unwritten receipt fails the safe way.

**Cost.** If the lead changes between a timeout and its resend, that is held back for its window. A write that is never resent now ends as `lapsed`. The slow command still gets no confirmation until `timeout_ms` is raised, as `status` says.
A resend that comes before the first answer still runs once on each connection, as it does over a cable.

## An idle UDP station
pymodbus had counted 40 ids, rested for 12 s, and lost one confirmation. Its resend ran.

**Cause.** The session ended after 10 s, and its count with it.

**Fix.** A port remembers the counts of its last 1,024 ended UDP sessions. A new session goes on with one if its first id is the next.

## Tests
`late_answer_leaves_its_resend_free`, `idle_udp_station_loses_its_count`, and the unit tests of this number.
