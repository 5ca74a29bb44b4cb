# A probe that could not connect to a lagging leader

`leasekv chaos f1-restart --tls --gateways --driver client --shards 1` violated P5 with a gap of 23 s in every run, and passed with 16 s without TLS.

The new leader's serving interval began 17 s after the restart, and the Go client and the gateways got answers from then on. Only the probes, which are P5's evidence, got none until the lag ended.
The prober gave a dial 900 ms, but TLS and `AUTH` take four iterations of a loop that lags by 300 ms. The product's routers keep a dial for 20 s, and only start a second one after 900 ms.

The prober now gives a dial the timeout of a reply. The limit of P5 is unchanged. Three runs had gaps of 16.2 to 16.4 s.
