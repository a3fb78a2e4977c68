# Three store replicas and three brokers on one machine, for trials: no TLS and no tokens, so the ports are published
# on loopback only. Run bin/release first. See docs/installation.md.
name: fenceq

x-node: &node
  build: .
  restart: unless-stopped
  stop_grace_period: 20s
  environment:
    FENCEQ_JAVA_OPTIONS: -Xmx1g

services:
  store-0:
    <<: *node
    command: >-
      store --name store-0 --data-dir /var/lib/fenceq --listen 0.0.0.0:7500 --memory-mib 512
      --nodes store-0=store-0:7500,store-1=store-1:7500,store-2=store-2:7500 --allow-insecure-network-access
    volumes: ["store-0:/var/lib/fenceq"]
  store-1:
    <<: *node
    command: >-
      store --name store-1 --data-dir /var/lib/fenceq --listen 0.0.0.0:7500 --memory-mib 512
      --nodes store-0=store-0:7500,store-1=store-1:7500,store-2=store-2:7500 --allow-insecure-network-access
    volumes: ["store-1:/var/lib/fenceq"]
  store-2:
    <<: *node
    command: >-
      store --name store-2 --data-dir /var/lib/fenceq --listen 0.0.0.0:7500 --memory-mib 512
      --nodes store-0=store-0:7500,store-1=store-1:7500,store-2=store-2:7500 --allow-insecure-network-access
    volumes: ["store-2:/var/lib/fenceq"]

  # Takes effect only while all three replicas are empty.
  store-init:
    <<: *node
    restart: "no"
    command: store init --address store-0:7500
    depends_on: [store-0, store-1, store-2]

  broker-0:
    <<: *node
    command: >-
      broker --name broker-0 --advertise-host broker-0 --listen 0.0.0.0:7400 --peer-listen 0.0.0.0:7401
      --store store-0:7500,store-1:7500,store-2:7500 --allow-insecure-network-access
    depends_on: [store-0, store-1, store-2]
    ports: ["127.0.0.1:7400:7400"]
  broker-1:
    <<: *node
    command: >-
      broker --name broker-1 --advertise-host broker-1 --listen 0.0.0.0:7400 --peer-listen 0.0.0.0:7401
      --store store-0:7500,store-1:7500,store-2:7500 --allow-insecure-network-access
    depends_on: [store-0, store-1, store-2]
    ports: ["127.0.0.1:7401:7400"]
  broker-2:
    <<: *node
    command: >-
      broker --name broker-2 --advertise-host broker-2 --listen 0.0.0.0:7400 --peer-listen 0.0.0.0:7401
      --store store-0:7500,store-1:7500,store-2:7500 --allow-insecure-network-access
    depends_on: [store-0, store-1, store-2]
    ports: ["127.0.0.1:7402:7400"]

volumes:
  store-0:
  store-1:
  store-2:
