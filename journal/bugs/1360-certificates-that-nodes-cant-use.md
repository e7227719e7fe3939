# 1360: certificates that the nodes can't use pass the checks

## Found by
A model that had written none of the product, on the released program.

## How it showed
A list signed with SHA-1 shut its stations out. A node's certificate of version 1 passed `init --check`, and stopped the node at its next start. No station with Mbed TLS 2.28 could connect, and `status` hid some refusals.

## Cause
Signatures and the node's own file were first tried in use. Every station got its handshake in records of 512 bytes. Any error that had no words of its own was taken for a scan of ports.

## Fix
Lists and the authorities' keys are checked as the file is read, and `init` and `bundle` load each node's file. Only a station whose ClientHello asks for a limit gets short records. A failed handshake with a real ClientHello shows in `status`, and a bad signature has its own words.

## Test
The three tests in `tests/field/tls/handshakes.rs` fail on 0.5.0. The real Mbed TLS wasn't tried again, only the tester's model of its rule.

## Cost
A station with small buffers must now ask for short records. One that is refused for its server name or its algorithms may still get no alert.

## Attempts
rustls doesn't show that extension, and can't change the length after a handshake has begun. So the node reads the first record itself.
