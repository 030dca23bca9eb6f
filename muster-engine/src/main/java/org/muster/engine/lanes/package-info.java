/** The threads on which work runs, arranged so that long work does not hold up short work. */
package org.muster.engine.lanes;
