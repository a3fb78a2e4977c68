/** A gateway's request at its owner, from its decoding to its answer. */
package io.fenceq.core.call;
