# docker build -f deploy/Dockerfile -t kiteline .

FROM golang:1.26-bookworm AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN make build

# kiteline is static. Only the codec of real rooms needs a system to stand on.
FROM debian:bookworm-slim
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates libavcodec59 libswscale6 \
  fonts-noto-core fonts-noto-cjk fonts-noto-color-emoji \
  && rm -rf /var/lib/apt/lists/* && install -d -o nobody /data /secret
COPY --from=build /src/bin/kiteline /src/bin/kitecodec /usr/local/bin/
USER nobody
ENV KITELINE_DIR=/data KITELINE_SECRET_FILE=/secret/cell
ENTRYPOINT ["kiteline"]
