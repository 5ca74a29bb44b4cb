# docker build --build-arg VERSION=0.6.0 -t leasekv:0.6.0 .
FROM golang:1.26.8-bookworm AS build
ARG VERSION=0.0.0-dev
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-s -w -X $(go list -m)/internal/cluster/adminapi.releaseVersion=v$VERSION" -o /out/leasekv ./cmd/leasekv

# The binary is static. The base supplies a shell for operators, and the tar that kubectl cp needs.
FROM debian:12-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /out/leasekv /usr/local/bin/
COPY LICENSE /usr/share/doc/leasekv/
# Mount a separate volume on each: nodes refuse the container's own file system.
RUN install -d -o 65532 -g 65532 -m 700 /var/lib/leasekv /var/lib/leasekv-identity
ENV LEASEKV_IDENTITY_DIR=/var/lib/leasekv-identity
USER 65532:65532
ENTRYPOINT ["/usr/local/bin/leasekv"]
