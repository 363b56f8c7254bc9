# What the fixes after 832d8504 cost the main job

Commit 97063037 ran alternately with 832d8504 on one machine with 32 cores, three times each. The network had 28 collectors, 16 consensus nodes, 4 executors, 48 verifiers and 2 gateways:

```sh
remint bench --hosts hosts --dir net --results out --accounts 200000 --work 1000 --emulate-round-trip 80ms \
    --warmup 5s --warmup-rate 500 --rate 2500 --duration 20s step step,rate=16000,duration=15s
```

| | 832d8504 | 97063037 |
|---|---|---|
| p99 at 2,500 tx/s | 422, 403, 410 ms | 425 ms, **4% refused**, 412 ms |
| Sealed a second of 16,000 offered | 5,349, 6,242, 5,866 | 5,978, 5,136, 6,097 |
| p99 of the admitted ones | 3.2, 3.4, 2.8 s | 3.1, 2.8, 3.8 s |
| Time that the cores waited for the host | 41, 2, 7 s | 14, **113**, 2 s |

Every audit and history check passed. The run with refusals is the one in which the host took most time, which probably explains them, but that was not shown.
The other runs show no difference beyond their spread. No figure here is from many machines.
