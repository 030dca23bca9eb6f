/** An analyst's commands: asking, fetching and verifying. */
package org.muster.cli.asking;
