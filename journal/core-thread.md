# One core thread per broker

## Problem

A task passes a gateway, an owner and a store client twice. Each hand-off between threads is a wake-up, which costs more than
deciding the request, and shared state would make the broker impossible to simulate deterministically.

## Options

| Option | Verdict |
|---|---|
| Shards spread over a pool of threads, gateway on the network threads | Scales within a process, but adds two hand-offs per hop and splits store requests into smaller ones. Not built. |
| One thread for gateway, owner, store client and broker links | Chosen. Only client connections had threads of their own; the gateway [moved there later](gateway-threads.md). |

One partition must carry 100,000 tasks/s on one thread in either design, so one thread per broker already covers three brokers at
300,000. A larger machine runs several brokers, which are stateless.
