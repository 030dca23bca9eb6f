/** Queries, manifests and outcomes. Nearly all of it is generated from {@code query.proto}. */
package org.muster.core.query;
