package io.fenceq.core.environment;

import java.util.List;

/** An object whose memory a {@link Preloader} can load into the processor's cache. */
public interface Preloadable {
    /**
     * Reads a field of each object that the next step uses, and changes nothing. Returns any value that depends on all
     * these reads, so that the compiler keeps them.
     */
    default int preloadMemory() {
        return 0;
    }

    /** Adds the objects that the next step visits one by one. It reads only what {@link #preloadMemory} has loaded. */
    default void addChildren(List<Preloadable> children) {}
}
