/** Whether the pact has time for one more query, and which peers are too far behind for a role. */
package org.muster.protocol.dataflow.admission;
