/** A site's own part in a query: computing its contribution, and getting it through its line. */
package org.muster.protocol.dataflow.contributor;
