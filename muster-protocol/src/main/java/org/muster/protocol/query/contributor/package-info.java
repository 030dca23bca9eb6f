/** A site's own part in a query: computing its contribution, and delivering it to an aggregator. */
package org.muster.protocol.query.contributor;
