from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [("clinic", "0001_initial")]
    operations = [
        migrations.RenameField("Patient", "name", "full_name"),
        migrations.AlterField("Patient", "full_name", models.CharField(max_length=100, unique=True)),
        migrations.RemoveField("Patient", "obsolete"),
        migrations.AddField("Patient", "details", models.JSONField(default=dict)),
        migrations.AddField("Patient", "is_active", models.BooleanField(default=True)),
        migrations.AlterField(
            "Visit", "fee", models.DecimalField(max_digits=8, decimal_places=2, default=0), preserve_default=False),
        migrations.AddIndex("Visit", models.Index(fields=["began_at"], name="visit_time")),
        migrations.AddConstraint("Visit", models.CheckConstraint(check=models.Q(fee__gte=0), name="fee_sign")),
        migrations.AlterUniqueTogether("Visit", [("patient", "began_at")]),
    ]
