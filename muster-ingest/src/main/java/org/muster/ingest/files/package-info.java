/** Whole files: which formats there are, and reading one from start to end, compressed or not. */
package org.muster.ingest.files;
