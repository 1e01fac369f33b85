# A web front end, an API with three replicas, and Redis. README.md says how to deploy it.
x-counter: &counter
  image: ${REGISTRY:?the registry that has the images counter and redis}/counter:1
  read_only: true
  user: "65534"
  healthcheck: {test: [CMD, /counter, check], interval: 5s, start_period: 30s, start_interval: 250ms}

services:
  web:
    <<: *counter
    command: [web, "http://api:8000"]
    ports: ["8080:8000"]
    networks: [frontend]
    deploy:
      replicas: 2
      update_config: {order: start-first, monitor: 1s}

  api:
    <<: *counter
    command: [api, "database:6379"]
    secrets: [redis_auth]
    networks: [frontend, backend]
    deploy:
      replicas: 3
      update_config: {order: start-first, monitor: 1s}

  redis:
    image: ${REGISTRY}/redis:7
    command: [redis-server, /etc/redis.conf]
    configs: [{source: redis_config, target: /etc/redis.conf}]
    secrets: [redis_auth]
    volumes: ["data:/data"]
    networks:
      backend: {aliases: [database]}
    deploy:
      # The first start chooses among these workers, and the task then stays with its volume.
      placement: {constraints: [node.labels.database==true]}

networks:
  frontend:
  backend: {internal: true}
volumes:
  data:
configs:
  redis_config: {file: redis.conf}
secrets:
  # One line: requirepass PASSWORD
  redis_auth: {external: true}
