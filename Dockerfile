FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION=devel
RUN make build VERSION="$VERSION" && mkdir -p /writable/var/lib/cairn /writable/tmp

FROM scratch
# A node needs the root certificates to forward requests to https addresses.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /source/bin/cairn /source/LICENSE /source/NOTICE /
# "archive verify" and "demo" need /tmp.
COPY --from=build --chown=65532:65532 /writable/ /
USER 65532:65532
VOLUME /var/lib/cairn
EXPOSE 7400 7401
ENTRYPOINT ["/cairn"]
CMD ["node", "--config", "/etc/cairn/config.toml"]
