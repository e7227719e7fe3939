# 3122: the packaged service can't load the filters of kept connections

## Found by
A model that ran stock clients against nodes with only the service's capabilities, before the release.

## How it showed
With `on_failover = "keep"`, the node warned that it needs Linux 5.12 and `CAP_BPF`, which it had. A kill then reset every connection. Every earlier test had run as root.

## Cause
Without `CAP_PERFMON`, the verifier of Linux 7.3 refused to read stack that only `bpf_skb_load_bytes` had filled: "invalid read from stack off -42+0 size 2". We didn't try other kernels.

## Fix
Both programs first clear that stack, which takes seven stores. Granting `CAP_PERFMON` would have let the service read the kernel's memory.

## Test
`the_same_two_are_enough_to_keep_connections` in `qgate-fence`.
