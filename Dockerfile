# Run bin/release first. See docs/installation.md.
FROM eclipse-temurin:25-jre
ADD dist/fenceq-*.tar.gz /opt/
# The first run creates the class archive.
RUN ln -s /opt/fenceq-*/bin/fenceq /usr/local/bin/fenceq \
    && fenceq --help >/dev/null \
    && install -d -o 10001 -g 10001 /var/lib/fenceq
USER 10001:10001
WORKDIR /var/lib/fenceq
VOLUME /var/lib/fenceq
ENV FENCEQ_JAVA_OPTIONS=-XX:MaxRAMPercentage=40
ENV STATE_DIRECTORY=/var/lib/fenceq
EXPOSE 7400
ENTRYPOINT ["fenceq"]
CMD ["--help"]
