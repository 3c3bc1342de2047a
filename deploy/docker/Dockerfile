# Build from the top-level directory of an unpacked distribution:
#   docker build -f deploy/docker/Dockerfile -t faro:VERSION .
ARG BASE_IMAGE=eclipse-temurin:21-jre
ARG KUBECTL_IMAGE=registry.k8s.io/kubectl:v1.34.0

FROM ${KUBECTL_IMAGE} AS kubectl

FROM ${BASE_IMAGE}
# The Helm chart's upgrade job deletes pods with kubectl.
COPY --from=kubectl /bin/kubectl /usr/local/bin/kubectl
COPY bin /opt/faro/bin
COPY lib /opt/faro/lib
ENV PATH=/opt/faro/bin:${PATH}
RUN faro archive-classes
USER 10001:10001
EXPOSE 9400 9401 9700 9701
# A server flushes on SIGTERM. Give it time: docker run --stop-timeout 900.
ENTRYPOINT ["faro"]
CMD ["--help"]
