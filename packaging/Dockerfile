# The build context is the unpacked archive: docker build --tag weir:VERSION weir
ARG BASE_IMAGE=eclipse-temurin:25-jdk
FROM ${BASE_IMAGE}

# A crashing worker suspends and kills itself, and the kernel ignores those signals for process 1.
RUN apt-get update \
    && apt-get install -y --no-install-recommends tini \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 10001 --user-group --create-home --home-dir /var/lib/weir weir

COPY bin /opt/weir/bin
COPY lib /opt/weir/lib
COPY examples /opt/weir/examples
ENV PATH=/opt/weir/bin:$PATH

USER 10001:10001
WORKDIR /var/lib/weir
ENTRYPOINT ["tini", "--", "weir"]
CMD ["--help"]
