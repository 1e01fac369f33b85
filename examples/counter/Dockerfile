# Build the executable first: CGO_ENABLED=0 go build -o counter .
FROM scratch
COPY counter /counter
ENTRYPOINT ["/counter"]
