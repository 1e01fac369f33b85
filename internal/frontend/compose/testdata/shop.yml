version: "3.8"

x-rollout: &rollout
  update_config:
    parallelism: 2
    delay: 1.5s
    order: start-first
    failure_action: rollback
    monitor: 30s
    max_failure_ratio: 0.1
  restart_policy:
    condition: on-failure
    delay: 500ms
    max_attempts: 3
    window: 2m

services:
  web:
    image: "registry.example/shop:${TAG:-latest}"
    entrypoint: /usr/bin/server
    command: --listen ":8080" --greeting "$$HOME café"
    environment:
      MODE: production
      WORKERS: 4
      EMPTY: ""
    ports:
      - "80:8080"
      - target: 9090
        published: 9090
        protocol: udp
        mode: host
    networks: [front, default]
    secrets:
      - api_key
      - source: tls
        target: /run/secrets/server.pem
        mode: 0400
    healthcheck:
      test: curl -f http://localhost:8080/health || exit 1
      interval: 10s
      timeout: 2s
      retries: 5
      start_period: 1m
    stop_grace_period: 1m30s
    deploy:
      <<: *rollout
      replicas: 3
      labels: [tier=front]
      resources:
        limits: {memory: 1G}
        reservations: {cpus: "0.1", memory: 200M}
      placement:
        constraints:
          - node.role == worker
          - node.labels.disk != hdd
        preferences:
          - spread: node.labels.rack
        max_replicas_per_node: 1

  db.primary:
    image: postgres:17
    command: ["postgres", "-c", "fsync=on"]
    env_file: db.env
    environment:
      - POSTGRES_USER=${DB_USER}
      - PASSED_THROUGH
    volumes:
      - data:/var/lib/postgresql/data
    networks: [front]
    healthcheck: {interval: 5s}
    x-quorate:
      health_tcp_port: 5432
      max_disruptions: 1
      progress_deadline: 5m

  agent:
    image: agent
    deploy:
      mode: global
      placement:
        constraints: [node.platform.os == linux]

networks:
  front: {driver: overlay}
volumes:
  data:
secrets:
  api_key:
    file: ./api-key.txt
  tls:
    external: true
