# From the repository's root: docker build --file deploy/Dockerfile --tag dedupvol .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -ldflags=-s -o /dedupvol ./cmd/dedupvol && mkdir /data
# The client spools a large piped upload to /tmp. COPY keeps the mode of a subdirectory only.
RUN mkdir -p /skeleton/tmp && chmod 1777 /skeleton/tmp

FROM scratch
COPY --from=build /skeleton/ /
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /dedupvol /usr/local/bin/dedupvol
COPY --from=build --chown=65532:65532 /data /var/lib/dedupvol
USER 65532:65532
VOLUME /var/lib/dedupvol
EXPOSE 7400 7401
ENTRYPOINT ["/usr/local/bin/dedupvol"]
CMD ["serve", "--config", "/etc/dedupvol/config.yaml"]
