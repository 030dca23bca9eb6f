/** Changes to files that outlast a loss of power. */
package org.muster.core.files;
