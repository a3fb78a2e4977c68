package io.fenceq.core.environment;

/** An object whose memory a {@link Preloader} can load into the processor's cache. */
public interface Preloadable {
    /**
     * Reads a field of each object that the next step uses, and changes nothing. Returns any value that depends on all
     * these reads, so that the compiler keeps them.
     */
    default int preloadMemory() {
        return 0;
    }
}
